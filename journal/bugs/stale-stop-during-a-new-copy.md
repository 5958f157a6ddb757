# `status` kept an old "Capture has stopped" during a new copy

**Found by** a tester (a model) of restores.

**How it showed.** PostgreSQL was away, and came back without the slot. For as long as the new copy took, `status` said that capture had stopped, beside the copy's progress.

**Cause.** Only a new entry in the metalog ended a problem, since a fault in the data comes back after each resume. A new copy publishes nothing until it is whole.

**Fix.** A resume that succeeds ends the problem, unless it is an internal error, or the second failure of reading since the last entry.

**Test.** `CaptureTest.aStopIsNoLongerReportedOnceCaptureGoesOnThoughItHasNothingToPublish`. The fix has no cost.

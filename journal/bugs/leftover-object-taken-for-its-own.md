# Capture took a leftover object for its own upload

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A bucket was emptied under running nodes, and the mirror was begun again. Some batches later, `live` gave `XX001` for good and apply stopped, while the slot was confirmed. The batch's commits had never been stored.

**Cause.** The old capture went on uploading for a moment, and the new mirror began at the same epoch and number. A create that found its key taken was read as an earlier attempt that had landed. A restore reuses epochs in the same way.

**Fix.** Capture and apply read such an object back and compare it (`Retries.requireOwn`). If it differs, the work fails, and begins again under a new epoch or staging.

**Test.** `CaptureTest.objectsThatAnEarlierMirrorLeftAreNotTakenForItsOwn`, which fails without the fix.

**Cost.** One GET after each create that is answered with "exists", which follows only a lost or slow reply.

**Tried to break it.** The bucket was emptied under running nodes again. Capture met a leftover object and began again, and every read was right. The simulation showed that the fix [refused a job's second report](second-report-of-a-job.md).
The committer still reads a leftover report as its own, if epoch and millisecond both match. In a test that planted one for every millisecond, the count of rows refused it. One with the right count was not tried.

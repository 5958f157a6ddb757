# The feed of a table with a trickle of writes never expired

**Found by** a tester (a model) of the core.

**How it showed.** With `changes.retention=24s` and five small inserts a second, a deleted value was still in the feed after 84 s. The manual promises 32 s.

**Cause.** A merged segment has the time of its newest row, so it looked new and was merged again. Its oldest rows got a new lease each time.

**Fix.** `FeedCompactor` judges a segment by its oldest row, whose age it takes from the span of the commit times.

**Test.** `ApplyTest.mergesOfATrickleDoNotKeepItsOldestRows`, which failed without the fix.

**Cost.** Such a feed has a few more small segments for each quarter of the retention. One that is already merged expires a retention after its last merge.

**A new tester (a model) tried the code at `94f2e61d`.** The first case passes (24 s of a promised 32). With a retention of 48 s the feed had no gap or duplicate, no entry went before 49 s, and the oldest was seen 64.6 s after its commit (promised: 64 s), or 68.7 s with apply killed once.

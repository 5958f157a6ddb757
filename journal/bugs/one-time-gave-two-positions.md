# A read as of a time lacked commits that were dated before it

**Found by** an independent tester (a model), on reads of the past.

**How it showed.** While the source's followers stood still, one time gave two positions. After its clock had been ahead for one commit, later times stopped at that commit.

**Cause.** The search takes times to rise with positions. But a source dates a commit before it has its place in the log, so a heartbeat or another commit can overtake it. A clock can also be set back.

**Fix.** Capture dates each commit no earlier than all that it has published, for any source (`CommitClock`). It follows a step back of over a second instead, and records the times that repeat (`ClockFall`). Those get `55000` while the position before the step is retained.

**Tests.** `CaptureTest.aCommitIsDatedAfterAllThatIsPublishedOrRecordsTheStepBack` and `PastReadsTest.aTimeThatCameTwiceIsRefusedUntilItsFirstComingHasExpired`.

**Cost.** `_commit_time` can be up to a second after the source's own. Each run of capture can leave up to 64 records of steps, which are never removed.

**No bug.** A position that a writer took just before a skip lies in the skipped range, and is refused (`FeedHistoryIT.writersReadTheirWritesAcrossARestartOfEverything`).

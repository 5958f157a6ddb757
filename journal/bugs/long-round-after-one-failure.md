# One failure of the store made a long round of apply give up the lead

**Found by** a tester (a model) who read the fix of S5. No release had it.

**How it showed.** In a test, the store refused one upload, and the next try went well but took over a minute. The committer gave up the lead, and the round's work was lost.

**Cause.** A failure stays on record until a try succeeds, and all that time counted as failing.

**Fix.** The committer gives up the lead only just after a failure.

**Test.** `HeadwayTest.aLongRoundThatFollowsOneFailureMayFinish`, which fails without the fix.
`aCommitterThatCannotUploadGivesWayAndSaysSo` let a single failure stand for a minute of them, which was this bug. It now fails each second, and asserts the same.

**Cost.** A committer whose tries each hang until their deadline gives way up to one try later.

**Tried to break it.** On a cluster, a committer whose large uploads timed out [took five minutes to give way](committer-gives-way-late.md).
By reading, the changed `aCommitterThatCannotUploadGivesWayAndSaysSo` is as strict: it keeps every assertion and its 70 s, and requires each try to fail. Neither form had failures that take time, which a new test has.

# A forged message stopped capture for good after a crash

**Found by** a tester (a model) who read the fix of [A2](a2-reader-forges-notices.md).

**How it showed.** A member of `pg_read_all_data` wrote `hello` with the prefix, and PostgreSQL crashed before capture had read it. Capture then failed at that message at every start.

**Cause.** Without receipts it took each such message for genuine, and a genuine one must parse.

**Fix.** A message that can be neither judged nor parsed loses the log, like a commit that cannot be decoded. Passing over it would lose real DDL if it is genuine after all.

**Test.** `ForgeryAcrossACrashTest.aForgeryFromBeforeItThatIsNoNoticeDoesNotStopCapture` failed before.

**Cost.** A new copy of every table. A forgery that parses still counts, which is A2's known issue. By reading, one that parses and makes no sense can still stop capture, until the slot is dropped.

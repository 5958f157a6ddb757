# Steady small commits froze `live`

**Found by** a tester (a model) who inserted 200 rows a second beside 300 idle tables. No release had it.

**How it showed.** `live` stood still until the writes paused.

**Cause.** A read of the stream ended only at an empty queue or after 2 MB, and nothing is published during one. Commits that came during one look for unseen DDL needed the next, so the queue was never empty.

**Fix.** A read also ends after 100 ms.

**Test.** `StreamTest.steadySmallCommitsArePublishedWhileTheyGoOn`.

**Cost.** None is known.

**The finder tried the fix.** With 300 tables, at 200 and 1,000 commits a second on 15, `live` stayed under 1.5 s behind.

# Commit times only rise

**The problem.** Capture followed any step back of over a second, and recorded it, so each reader by time needed its own check. Four wrong answers were left. A stall of the built-in source looked like such a step. A subscription's commit was dated too early. Iceberg's reader by both time and position passed a step. After a restore of everything, a reader by time was not told.

**The rule.** `CommitClock` dates each commit after all commits and heartbeats before it, and never before it was made.

- Times rise strictly. Before, commits that were dated later shared one time, so `_commit_time > last` could miss some.
- A subscription's commit is dated when capture reads it. The source's own time for it is not sent, and this is the one bound that is never too early.
- A commit that is dated over a second late records the times in between, and `as_of` refuses those. Otherwise [the past would stop at a jump of the clock](one-time-gave-two-positions.md).
- After a restart that skips positions, no commit is dated before PostgreSQL's start, and that downtime stops readers who begin in it. A time that a reader has from a kept commit never lies there.

| option | why not |
|---|---|
| Date heartbeats before the oldest commit in flight | It mends only the built-in source. |
| Date a subscription's commit by the next local one | Capture would have to hold it back, and the gain is small while capture keeps up. |
| Record the downtime, but keep the backlog's times | A reader who pages through the backlog by time would be stopped after a plain restart. |
| Delete the readers' checks of steps | Feeds of 0.5.1 can hold commits out of order, so they stay. Nothing new gives them work. |

**Cost.** After a clock was ahead, commits are dated ahead until it gets there again, however far that is. If capture is behind and meets a subscription's commit, the rest of its backlog is dated at the time of reading. `now() - interval '1 hour'` gets `72000` while it falls in a downtime.

**Wrong guesses.** Freshness and apply's compaction went by the commit's time, which can now lie ahead; both go by the source's own. My first version gave a batch the freshness of the large commit that followed it. The simulation found that on 2 of 200 seeds.
Then a subscription's commit did not count as a sign of freshness at all. A busy subscriber has no heartbeats, so its freshness moved only with capture's own commits, and `status` showed a lag of 1.2 to 2.2 s. Its origin's time counts again, for the lag alone. Refusals under `max_staleness = '1s'` looked like the same fault, but they stayed, and the source's own commits get them at 1.5 s too: a proof takes up to 2 s.

**Left.** With PostgreSQL's clock 30 s ahead of capture's, a subscription's commits were dated just after the source's last own commit, and `as_of` showed them too soon in 3 reads of 4. The time at which the WAL sender sent the commit would bound it by the right clock. Iceberg's readers [cannot be told of a downtime](iceberg-feeds-failed-after-a-restart.md). A step that 0.5.1 recorded keeps its hole for Iceberg's reader by time and position, until those entries expire.

**Tests.** `CommitClockTest` (seeded), `FeedClockTest`, `FeedTest.aReplicatedCommitIsNotDatedBeforeTheSourceMadeIt` and `FeedHistoryIT.writersReadTheirWritesAcrossARestartOfEverything`. The scripted sources of `CaptureTest` and the simulation dated commits in 1970, behind their heartbeats, and now date them in 2100.

**Closed later.** A subscription's commit is now dated by PostgreSQL's own clock, which `SourceClock` reads at most once a second. The sender's time was not used, since a backlog that comes through lanes has none. The test passes that clock in; no server with a wrong clock was tried.

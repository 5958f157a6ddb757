# U3: statements time out under a cache of 1 MB

**Found by** the built-in recorder, seeds 10 and 1. It is open.

**How it shows.** Seed 10 ran for 100 s with no fault, two query nodes and S3's latencies, on 8 shared cores. No compared answer was wrong.

| both caches | the machine's load | reads | time-outs of 15 s |
|---|---|---|---|
| 1 MB | 161 to 247 | 2,534 | 81 |
| 1 MB, with the try below | 121 to 163 | 7,995 | 70 |
| 16 MB | 103 to 125 | 20,130 | 4, all waiting for a `min_position` |

**Cause.** Nothing stands still: in a dump of the threads, most sessions waited for the store. A row group's mask needs the keys of every later pending segment, and only the caches keep those from one group to the next.
Once they do not fit, the fetches grow with the square of the segments. Each miss also reads 16 indexes ahead, which push each other out. A scan of 42 small files took 42 fetches with large caches, 358 with 100 kB, and 27,300 with 10 kB.

**Failed tries.** Reading ahead only what the disk cache can hold brought the 27,300 down to 1,772, but the time-outs stayed.

**Why it is open.** A scan would have to hold those keys itself, within the budget for statements, or make all its masks in one pass over them. Either is a new design for speed. The slow load of seed 1 was not tried.

**Test.** `MirrorFollowerTest.aScanFetchesEachFileAFewTimesHoweverSmallTheCaches`, a known bug that always shows. `OverloadIT.scansLargerThanTheCachesEndInTime` checks the time-outs and the answers on a cluster. Its load is small enough for every build, and has not shown the bug yet.

**A new tester (a model) tried the fix.** Only read. The method is word for word the one that 496189d9 removed, so it is as strict. A wrong sum fails it; a time-out does not, as it is an intermittent @KnownBug.

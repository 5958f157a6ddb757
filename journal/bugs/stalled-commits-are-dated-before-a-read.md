# Commits that stalled were dated before a time that had been read without them

**Found by** the recorded check of the promises, with the built-in source, on seed 970101. It showed once. [Commit times now only rise](commit-times-only-rise.md).

**How it showed.** The source took 3.6 s to acknowledge 24 commits, on overloaded cores. Meanwhile a read as of a time 0.1 s after those commits began was answered at the position before them. The feed later gave most of them a `_commit_time` before that time. The rows were right for the position that the read reported.

**Likely cause,** from the record and the code alone. A heartbeat overtook commits that had been dated already. [`CommitClock`](one-time-gave-two-positions.md) redates such commits if they are up to a second late, and takes more for a step of the clock.

**Tried.** Nothing yet. A heartbeat could be dated no later than the oldest commit in flight. It has no test.

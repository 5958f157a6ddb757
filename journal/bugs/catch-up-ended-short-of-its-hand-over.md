# A catch-up ended short of its hand-over

**Found by** `HandOverTest` on a loaded machine.

**How it showed.** The stream that had been opened ahead was closed unread, and a new one went through the log since the long transaction began. That costs freshness and no rows.

**Cause.** The planner read the end of the log, paused for up to 250 ms, and then judged by that figure that little was left. During the pause the log had passed the hand-over's place.

**Fix.** It ends early only if the log is still short of that place once the lanes are idle.

**Check.** With the pause made 1.2 s longer and the planner delayed at random, 1 of 16 runs failed before. Afterwards none of 32 did, and 6 of them met the case. No lasting test forces it.

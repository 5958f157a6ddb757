# Apply catches up late after faults

**Open.** Seed 7300284 of the simulation fails `FRESH` at `fcdda3f0`: the target tables need 47 simulated seconds, and the limit is 30. With the limit lifted, every other check holds. One of 1,000 new seeds failed so. `Campaign 7300284 1 1` shows it.

**Cause.** The seed has no key cache, 4,000 bytes for a task, and wide rows, of which a file often holds one. Two bounds on memory then multiply:

- `RowFinder.find` searches whenever it holds half a task's bytes of keys, and without a cache each search reads its files again. The indexes of 277 objects were read about 1,200 times.
- `KeyCache.groups` counts a read of an index as four times its length. The usual index here has 1,260 bytes, so `Workbench.lookUp` sends these reads one at a time, though a wave has 8 files.

Those reads take 24 s. The keys themselves take 8 s, and the files whose keys are sought, also read one by one, 7 s. Apply never stalls. It is what [seed 101954](../final-check.md#what-failed) met, whose fix widened the waves only.

A real node has at least 16 MB for a task and a key cache. It reads indexes one at a time only if one is longer than 2 MB.

**0.4.0 has it too.** `apply/keys`, `apply/work` and `Applier` have not changed since `bc70a27d`, which fails seed 7320145 in the same way. The removal of pins and the longer feeds only changed which seeds meet it: all actors draw from one generator, so any change in requests gives a seed another history.
These are the times to catch up, over the first 100 seeds from 7,300,000 with threads, no key cache, 4,000 bytes a task, files of at most 4,000 bytes, the largest rounds and 25 s of traffic:

| commit | median | 90th | longest |
|---|---|---|---|
| `bc70a27d` | 1.7 s | 12.2 s | 33.8 s (seed 7320145) |
| `fcdda3f0` | 2.8 s | 12.6 s | 47.2 s (seed 7300284; the next is 18.8 s) |

**Tried, and not kept.** Each was switched on only when the catch-up began, so that it met the same backlog.

| change | time | why not |
|---|---|---|
| Seek the files in order of their least key. | 44.9 s | Too little. |
| Count a read of an index as its length. | 34.4 s | Too little, and nothing would bound the decoded indexes. |
| Always read a wave's 8 indexes at once. | 28.9 s | It barely passes, and lifts the bound on memory. A like floor ran apply out of heap at `9903308`. |

A fix should fetch indexes side by side and decode them in turn, and fetch the sought files' keys in waves. That was not tried.

**The seed cannot test a fix.** With either of the last two changes on from the start, it has another history and catches up in 5 s. A test must build the backlog itself and count the waits for the store. The simulation is unchanged.

# One request for each read

## The problem

All five panels had the same median, 46 ms, though their queries take 3 to 20 ms. That was [the head check](head-check.md): one GET to find the next slot absent, and then one for the floor,
since cleanup could have deleted that slot. Nothing else in a dashboard's wait was worth tuning. With the second GET simply removed, the check's own p99 had been 51 ms against 83.

The two cannot overlap. Whatever the reader learns in parallel, its first request may land after the floor was raised and the slot deleted. So one answer must be unambiguous by itself.

## The options

Only pins were built. The two steps remain in the code as the fallback, and alone they are commit `5293832`. The other costs are counted, not measured.

| option | why one GET is enough | cost |
|---|---|---|
| A lease: cleanup waits minutes after raising the floor | The reader looked at the floor seconds ago. | It trusts clocks. A suspended machine does not know how long it slept. |
| Gates: an object for each position, deleted to move on | A gate that exists is positive proof. | 4 more objects a second, which makes 14.4 against a limit of 15. The deletion becomes the moment at which a position changes, so old and new query nodes would disagree. |
| One pointer, replaced with `If-Match` | It names the position. | A fifth kind of request, 345,000 versions a day of one key in a versioned bucket, and the same disagreement. |
| **Pins: a node asks cleanup to spare the next 128 slots** | A slot that was never deleted is absent only if it was never created. | A PUT for each node and log every 64 entries. Query nodes now write to the bucket. |

A pin is a hazard pointer. The reader stores it and then reads the floor; cleanup reads the floor and then lists the pins. Writers, entries and positions are untouched, and it serves both logs.

## Whose pin it is

Nobody can tell a dead reader from a paused one, so a pin can never expire. Our first plan gave each process its own, and every crash would have kept 256 entries for ever.
A pin now belongs to the node's name, and the next process's first pin ends it. What stays is bounded by the names that were ever used.

That assumes that no two running nodes share a name, as Raft does. A node whose last proof of the head was asked for over 5 s ago reads the floor in any case, so even a twin, or a cleaner of 0.1.0 that ignores pins,
does harm only together with a pause of longer than the retention that both of the node's clocks miss. At first those 5 s counted from the reply, [which was wrong](final-check.md#what-failed).

Since 0.3.0 a pin belongs to a lock instead, so a twin is harmless. Each node locks a file in its folder, and its pins carry a hash of the kernel's boot id and that file's inode. Only a process that takes the same lock ends them,
and it can do so only once their owner is dead. An id stored in the folder would have been copied with it, and a registry of names in the store cannot stop a paused twin; both were only reasoned.
The price is that a crash followed by a reboot or a new disk leaves 256 entries behind, so a node that stops cleanly deletes its pins. It keeps one that starts beyond the head, since its next process might store the same key before the delete lands.

## Figures

On the slower kind of machine, alternately, with `bench --start-rows 5M --warm-up 35s --duration 30s`. The later commit has other changes too.

| commit | dashboard p50 | dashboard p99 | store requests for each million rows |
|---|---|---|---|
| `5293832` | 51, 54, 49 ms | 135, 113, 92 ms | 1,691, 2,249, 1,658 |
| `776d0bf` | 33, 29, 28 ms | 88, 67, 66 ms | 1,318, 1,269, 1,263 |

The host kept the second run of the first row and the first of the second waiting for over 100 CPU-s, and the source fell behind in both.
On the faster kind, the full job went from 46 and 81 ms to 23 and 50. We had expected the requests to halve; they fell by a quarter, since the first step asks for two slots much of the time.

The 99th percentile is now set by the reads whose position moves during their check, and which so run their query a second time. So the two broad panels trail the others.

## Checks

Half of the simulation's seeds pin 3 or 12 slots, and the rest none. Its demand that all garbage goes now excepts each node's last pin and the slots in it, and nothing else.

| rule removed | caught by |
|---|---|
| Cleanup spares pinned slots. | 10 of 1,000 seeds, with a position that moves back |
| The floor is read after the pin is stored. | None of 1,000 seeds. `ChainTest` forces that race. |
| A pin's end is respected. | None of 1,000 seeds. `MirrorFollowerTest` forces that. |

## Why they went

A node that crashed and came back on another disk left its pins for good, and with them up to 256 entries whose bounds hold values of rows. Expiring pins would let a clock decide whether a reader takes a deleted slot for the head. Moving the bounds out of the entries would cost every reader a request for each entry.

Reads had stopped needing pins once [query nodes agreed among themselves](../docs/internals/consistency.md#ordering-reads), so they were removed. A node now reads the floor after each new entry, after each look at the version log, and once a second while the metalog is quiet.
Counted and not measured, that is about eight more GETs a second for each member, and one GET's time before an entry can be served. A read without members takes two requests again.

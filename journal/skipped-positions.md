# Positions after a restore that looks like a restart

## The problem

When PostgreSQL, the bucket and all folders go back to one moment, every byte is as after a restart. Positions came again, and a feed's reader kept rows that were lost.

## The options

| option | cost |
|---|---|
| A new copy after each restart of both | Hours of copying after a reboot, and a `truncate` for every reader. |
| A history id that readers pass along | Existing readers pass none. |
| **Skip what a lost history could have used, and record the range** | Positions stop being LSNs. It needs a clock that did not go back too. |

The skip is the bound that new copies already used: 10^9 positions a second. No fixed margin is added, since a lost history with many restarts would then run ahead of that bound.

## Reading one's writes

A writer may hold a plain LSN, or a position under the old shift for a commit that capture had not read. After a skip, both are below every new position and would not wait at all.
The first skip adds 2^51, so an LSN is known by its size, and gets the shift added. A number that is still in doubt waits until the node has proof that it holds every commit from before the session named it. That proof is the one that `max_staleness` uses.
2^51 leaves 78 days of skipped time before positions pass 2^53.

The nodes' own notes of the highest position stay. They need no clock, and lead to a `truncate` in place of an error.

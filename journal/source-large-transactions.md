# Large transactions in the source

## The problem

A transaction of 50M rows must fit a 1 GB heap, its locks included, and other commits must keep flowing while it is open and when it ends.

## The options

Only the last was built; the others were ruled out by counting.

| option | at commit | cost |
|---|---|---|
| Keep the changes in memory or in a spill file, and apply them at commit | Writes every row while other commits wait: about a microsecond a row | Locks need a home of their own |
| Intents in a separate keyspace, merged by readers and moved in the background | One record | Every row is written twice, every read looks in two places, and a later commit must supersede a pending intent |
| **Provisional rows in place**, holding the writer's id, the new row and the old one | One record | An updated row is twice its size until it is next written. A rollback leaves rows to sweep |

A load writes each row once, which matters because bulk loads are the common large transaction. A read stays one lookup. The provisional row is also the lock, as `xmax` is in PostgreSQL:
a chunk's locks leave memory once it is applied, and whoever meets one of its rows waits for a lock on the transaction itself, so deadlock detection needs nothing new.

The chunk carries the old row, although a replica could look it up. That keeps every write blind, so entries can be applied in parallel and replayed over newer rows.

An error ends a PostgreSQL transaction and there are no savepoints, so no statement is ever undone alone. We had expected to need that.

## Figures

One node with a 1 GB heap, single runs on a shared 32-core AMD EPYC at a load average of 60 to 130, so the times say little beyond their order of magnitude.

| transaction | statement | its COMMIT or ROLLBACK |
|---|---|---|
| Load 5M rows | 17 s | 69 ms |
| Update them all | 51 s | 7 ms |
| Update them all and roll back | 34 s | 10 ms |
| Load 50M narrow rows, in a later version | 69 s | 28 ms |
| Update 10M of them and roll back | 63 s | 14 ms |

Resident memory first climbed from 1.5 to 3.3 GB over those 5M-row steps, with a fixed 512 MB block cache and 128 MB memtables. Both now follow the heap's size, and malloc has 8 arenas.
The last two steps then stayed between 0.9 and 1.6 GB. Small commits beside the 5M-row steps did flow, but pgbench fell seconds behind its schedule, which we could not separate from the machine's load.

Of a large update's CPU, 60% is reading each row again after locking it, since the statement's snapshot is no longer the newest. At the peak on an overloaded machine, an update of 5M rows took 115 s, and a second one held the log
until the backlog slowed every commit. Committers could tell long scans which keys they wrote, but that costs every commit something. Instead a dense scan now keeps a second cursor on the newest view, and steps it along.
On a quiet machine the update then took 21 s at the peak. We have no quiet run from before, so the gain is not known.

## READ COMMITTED without row versions

A waiting update must take the newest version of its row, skip it if it was deleted even when another row has taken its key, and follow it if its key changed. Keys alone cannot tell these apart.
Each row so carries four bytes for the statement that gave it its key, and the leader remembers the last 100,000 changes of key. A statement that might need a forgotten one fails with `40001`
rather than miss the row. Restarting the statement on a new snapshot would have been simpler, but gives other answers than PostgreSQL.

## The retained log

Every replica must hold the log back to the published position, even one rebuilt from a snapshot, and Raft discards what a snapshot covers. A second log would write every byte again.
Instead a snapshot pairs current rows with the small state (position, hash, catalog, open transactions) at the retention floor, and counts as that old. Raft then keeps and ships everything after it.
A restart reads those entries but skips their rows.

## Bugs found on the way

Both were found by rereading the code, not by a test.

- Capture skipped the early chunks of a transaction known to be rolled back, but not its later ones. If an early chunk had created the table, it failed on them again and again. `RecoveryTest` now resumes amid such transactions.
- Changing the key of a very large row could make a block too large to decode, which would have stopped every replica. Sizes are now checked before anything is logged.

One wrong guess was in a test: it waited for a damaged file to disappear, but the peer's snapshot brought a sound file with the same name. It now compares the content.

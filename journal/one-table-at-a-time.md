# Letting no table hold up the others

Beside a real PostgreSQL, the stream's thread read rows of the mirror itself. Twenty updates a second of old `jsonb` rows made an unrelated table 55 s stale, the first update of a 10M-row table without a key 98 s, and the drop of a 10M-row partition 11 s. One table that refused `ALTER TABLE` restarted capture without end.

A table's state lay in sets and flags of the catalog, the copier and the auditor, so there was no place for a table that is behind but needs no copy. The state came first, with the tests unchanged, and the hold after it. [The manual](../docs/internals/capture.md) has the result.

## What to do about a slow scan

| Way | Verdict |
|---|---|
| Need no rows: an "unchanged" mark that apply and scans resolve, a partition recorded in each row, an index built in the first copy | The best, since the table stays open. It changes the stored format, apply and every scan. Not built. |
| Copy the table again | A few lines, but the drop of one month would read the other eleven from the primary, and restart the feed. |
| Always hold | Small tables would lose the promise that DDL appears with its transaction. |
| Hold by the table's size | Size does not tell how slow the store is. |
| **Wait a bounded time in each commit, then hold** | Chosen. The others were only reasoned. |

The wait is 1.5 s. The first delete or partial update also costs a resume, which took about 2 s on a busy machine, and the two must fit in 5 s. The module's tests set ten minutes, so that load cannot change what they see, and the tests of holding set 1 or 50 ms.

A held table is closed by the flag of a copy, which was already understood by scans, the result cache, maintained queries and Iceberg. A `Gap` would have left its feed open, and silently behind.

The first look of a hold notes every row if the table fits a quarter of `source.row_cache`. Otherwise steady updates would need a new look after each, and the table would never open.

## Results

Single runs, on a 32-core machine with a load average of 50 to 75, through the S3 stand-in.

| Event | An unrelated table before | Now | The table itself |
|---|---|---|---|
| 50 updates a second of old rows, in 200,000 large documents | 55 to 78 s, at 20 to 200 a second | 4.2 s, and just over 5 s in another run | Closed for 15 s |
| First update of 4M rows without a key | About 10 s for each million | Under 5 s | Closed, then right |
| Drop of a partition of 40M rows | 11 s for 10M | Under 5 s | Closed, then right |

A third run of the first, at a load average of 133, gave 7 s. In the best, 3.6 s passed from the resume to the hold, so holding a large table at once, without that resume, is the next gain.

## Refusing a table

Catching every error of `prepare_table` inside the application's DDL would add a subtransaction to each statement, and the installed functions tell their own rows by transaction id. So only `try_alter`, which had one already, swallows errors there, and capture decides. It refuses at the third failure in a row, because others' DDL makes single attempts fail in many ways, and leaving the mirror costs a copy.

A concurrent drop of a replica identity cannot both succeed and leave updates working while capture is down, since its transaction may write nothing first. It used to go on with a warning. Now it fails, and names the one statement that lets it pass.

## Left to do

- **A hold does not survive a resume.** `CopyProgress.since` already makes the slot keep a copy's waiting changes. A hold would need that, and its pending scans in the bookmark.
- **Only live tables are held.** A table under copy or refill still makes the stream wait for large values or a dropped partition. `KeyedCopy` has a queue that could take the first; the second needs a transition from `MENDING` to `HELD` and back.
- **Routine work closes a large table.** Only the first way above avoids that. Short of it, a drop could close just that partition's range with a `Gap`.
- **An idle open transaction** stalls the stream in the slot's reader, where no phase helps. [Later work](sparing-the-primary.md) eased that, and took most large values from the source.
- The stream also still waits for its look at the source's catalog before each commit.

## An independent try

A tester (a model) wrote a generator for holds, with `source.max_table_wait` at 1 ms. It mixes tables with and without keys and partitions, updates that omit large values, partitions that are dropped, truncated, detached and attached, renamed labels, savepoints in streamed transactions, and DDL. Each transaction stores its table's count and checksum, which readers compare with `live`, `applied`, a replay of the feed and Iceberg.

Five runs on PostgreSQL 15 and 18 made about 2,500 transactions and 260 holds. Two runs had kills of capture, and one a crash of PostgreSQL. About 8,000 reads of tables and 141 through Iceberg were right. A separate run with two failovers and two crashes replayed 2.2M entries of feeds without a fault.

- **Mended.** A table that was held after a comparison had begun failed the whole round, so other tables with new files stayed closed for at least ten more seconds.
- **Left.** If the first commit after a hold needs the table's rows again, as a second drop of a partition does, the table is copied. It is still closed at the commit before, which the scan reads. This happened once.
- **Left.** A read of a held table says that it "is still being copied". Only `status` tells the two apart.

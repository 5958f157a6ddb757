# Finding a key's row

## The problem

Each round at the peak replaces about two million rows, and 9% of them lie anywhere in the table. That touches nearly every row group of 100M rows.
With random keys every file overlaps every key, and files of scattered updates do so with any keys.

## Keys as spans

Keys are cached by row group as spans that count up by one: a first key, a length and a first row. An order's 22 lines are one span, and so is a stretch of serial ids.
Spans are intersected by galloping, without being expanded. Compaction fills the cache while it has the bytes, so a warm committer reads nothing. A key whose first change in a file is an insert is not sought at all.

## Ranges against key runs

Both are built. **Ranges** read each row group whose key range holds a sought key (commit c2269c8 has only these). A **key run** is a sorted index from key to row over several files, in pages of a thousand spans.

`LookupBenchmark` in apply's tests grows one table with 65% inserts, 32% recent updates and 3% updates anywhere. Files are a thousandth of their real size and the cache is 4 MB,
so 16M rows have as many runs of files as about 2 billion would. A read is one request for a row group's keys or for a page. Single runs on a shared machine.

| keys | rows | reads for a round: ranges | key runs | for ten old keys on a cold node: ranges | key runs |
|---|---|---|---|---|---|
| UUID | 1M | 7 | 7 | 82 | 82 |
| | 4M | 206 | 63 | 146 | 117 |
| | 16M | 1,227 | 155 | 341 | 133 |
| ascending | 1M | 0 | 0 | 61 | 61 |
| | 4M | 75 | 63 | 64 | 64 |
| | 16M | 72 | 72 | 89 | 89 |

With UUIDs, ranges read in proportion to the table, and the round took 297 ms against 23 ms. With ascending keys no key run was ever written, and the cost stayed flat.
Key runs took about 18 bytes a span: 13 MB for 16M rows in 700,000 orders.

## The choice

Neither wins everywhere, so each does the part that it is good at. Target compaction already sorts overlapping files into larger and larger runs, and indexing those would be thrown away at the next merge.
So only runs of files that are too large to merge again (512 MB with the default limits), and that still overlap, get a key run. Most tables never have one.

A lookup first tries the files without a key run. A key has at most one live row, so only the keys that are still missing go on to the key runs, largest first.
Without that rule the recent 90% of keys would each cost a page in every run. A key run holds every row that was live when it was written, so deletes and compactions never make it wrong, and it needs no ordering against them.

## What failed

Each segment of a round first did its own lookup. With a cache too small for the table, a backlog read the same row groups once for each segment. The simulation found it as target tables that were slow to catch up.
A round's keys are now sought in one pass.

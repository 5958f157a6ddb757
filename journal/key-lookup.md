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

## Updates of any age in a large table

With [a billion rows](billion-rows.md), the first round of scattered updates took 30 s. `SpreadBenchmark` in apply's tests repeats that with real numbers of small files, in a store with S3's delays.
Each round amends 22,500 orders of any age, which is ten seconds of Kestrel's peak. Single runs on a shared machine, from a new committer.

| files | reads in rounds 1, 2 and 3 | seconds, at `b97b977` | at `e6cf082` |
|---|---|---|---|
| 400 | 805, 2, 2 | 1.2, 0.2, 0.1 | 0.6, 0.1, 0.1 |
| 40,000 (2 TB) | 34,000, 20,000, 11,000 | 24.6, 13.9, 8.3 | 6.9, 4.4, 2.5 |
| 400,000 (20 TB) | 44,000, 41,000, 39,000 | 30.9, 29.0, 27.2 | 9.2, 8.1, 7.7 |

All of it was waiting for 48 reads at a time. Now 180 are under way for each table, and each is matched as it arrives. A lookup also held the index of every file that it touched, about 130 KB for a full one, which at 2 TB would have been gigabytes.
It now keeps only the row groups that it will read.

**A round does grow with the table, up to a ceiling:** two reads for each old key, one for its file's index and one for its row group. A table of full-sized files is at that ceiling from about 2 TB, since its keys and indexes outgrow the cache,
so the last row of the table describes it best. Its larger reads cost more CPU than these, and it takes its files about a thousand at a time; with 2,048 at a time the last row was 11 s.
So Kestrel's 9% at its peak is about as much as apply can do at 2 TB, and its three tables would ask more of S3 than the 5,500 reads a second promised for a prefix. Doing better needs deletes by key that readers resolve, which is not built.

Memory does not grow. The 8.7 GB seen with random keys matches the default heap of 8 GB, which the collector fills. With a heap of 512 MB, `DrainBenchmark` applied 120M rows with UUID keys at 2.9M rows/s.

## What failed

Each segment of a round first did its own lookup. With a cache too small for the table, a backlog read the same row groups once for each segment. The simulation found it as target tables that were slow to catch up.
A round's keys are now sought in one pass.

## Keys on apply's disk

**Problem.** At [a tenth of the full size](lived-in-history.md) the committer's 2.1 GB of keys in memory were full, and it read 650 row groups a second from the store.

| option | why, or why not |
|---|---|
| A larger heap | A span takes about 24 bytes there, so 816M orders would need 20 GB for their line items alone. Reasoned. |
| The stored key columns, copied as they are | No new encoding, but each lookup would decode 16,384 keys to use a few spans. Reasoned. |
| Each row group's spans as a page of a key run, compressed, on local disk (chosen) | It reuses the pages' encoding, and key runs go to the same disk whole. |

A thread on every apply node fetches the keys of files that are over two minutes old, in tables that have deletes. So a standby takes over warm. The folder is emptied at each start: a kept one would need proof that an object's
name still means the same bytes, and the standby already covers a restart. The spans are not stored apart from the data, as the design proposed, because [files now lie by column](reading-by-column.md) and a file's keys are a few requests.

At a tenth, each apply node held 294 MB on disk. The committer read 2,694 row groups from the store in a run of 150 s at the peak, its start included, which is 18 a second. At [full size](full-size.md) it read none in five minutes, once the keys of the standby's compactions were fetched ahead.
Random keys were tested only at a small size.

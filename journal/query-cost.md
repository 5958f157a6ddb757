# What a query costs

A query node's CPU sets how many analysts a machine serves. All figures are single runs on a shared 32-core AMD EPYC at a load of 40 to 100, so only CPU time and runs made side by side compare.

## Dashboards

`perf` on a node with 100 analysts at 8,000 commits/s showed that 30% of its CPU went to the head check's requests, and 25% to DuckDB and `malloc`, of which grouping and joining were only about 4.5.
The rest of DuckDB's share was planning and setting up, because it plans a statement with parameters anew for each run.

| change | why it helps |
|---|---|
| A conjunct that a scan tests exactly is left out of the SQL. | Its column is not gathered, copied or tested again. With it goes its parameter, so the plan is kept. |
| A signed GET of an absent key is sent again for 10 s, past the SDK. | The SDK's pipeline cost four times as much as its HTTP client. |
| One waiter of a head check watches the time, and an answer wakes only those that it serves. | Before, every waiter woke for every answer and every interval. |
| Requests run on platform threads. | A virtual thread's socket wait wakes a poller, a carrier and a timer. |

Three nodes ran side by side in one cluster, with 100 analysts each, at 10,000 commits/s:

| node | cores |
|---|---|
| 0.1.0 | 1.66 |
| All but the last change | 1.24 |
| All four | 1.12 |

At 20,000 commits/s with apply paused and 28M to 39M rows pending, 0.1.0 needed 2.24 cores and 5.6 GB, and the new code 1.62 and 4.6 GB.
With random UUID keys, amendments over all history and 1,000 tables, 0.1.0 needed 2.21 cores and the new code 1.69. A tenth of that is masks, and another tenth the search for joined UUIDs.

## Scans, against DuckDB over Parquet

Kestrel's 28M line items, warm, in CPU milliseconds. DuckDB read the same rows from files that it had written itself, with no masks.

| query | 0.1.0 | now | DuckDB |
|---|---|---|---|
| Sum of a column | 250 | 170 | 130 |
| Group by one of 50 texts | 1,590 | 810 | 270 |
| Group by `upper()` of it | 3,390 | 1,350 | 70 |
| Group by one of thousands of texts | 1,530 | 1,630 | 440 |
| `LIKE '%ee%'` | 1,570 | 1,240 | 150 |
| Join to 1.2M shipments | 1,580 | 1,350 | 480 |

Numbers cost what they cost DuckDB, and strings several times more, because its Parquet reader hands on dictionaries and we did not. A chunk with few distinct strings now stays a dictionary, and a Java function is called
once for equal arguments in a chunk. The rest of the gap needs dictionaries that outlive a chunk. With those DuckDB evaluates functions on entries that no surviving row has, and ours can throw, so we left them.

TPC-H at scale factor 1 took less CPU than DuckDB over Parquet in 21 of 22 queries, since columns stay decoded and joins reduce each other's scans. Query 1 took four times as much, a third of it in the quick lane before it started again:
every range was guessed to pass half the rows. Guesses now use each file's bounds.

## Cold scans and large results

A cold three-table join took 2.2 s, nearly all of it in requests made one after another: for each file its index, its columns and its deletes, and one table after the next. All scans of a statement now fetch ahead together,
deletes included, and a cached block is synced in the background. It took 1.1 and 1.5 s, against 3.6 and 3.8 s for 0.1.0 run in turn with it.

With caches of 100 MB in memory and 150 MB on disk under a table of 470 MB, few requests were ever under way: most of the places for reading ahead were held by tasks that waited for the same block. Without those, and with a window that grows,
a full scan fell from 7.6 to 3.0 s and a selective join from 12.8 to 7.5 s. That join still fetches about twice the table's bytes. Any scan that misses the cache fetches every column, since a row group is smaller than a block.

Two thirds of a `COPY` was turning values into text on the session's thread, so up to four runs of rows are now encoded on others. 1.2M shipments took 0.35 s in place of 0.91 s.

A query of 1M to 4M rows used one thread however idle the node was. It now takes the heavy lane while that is empty: TPC-H's query 13 fell from 316 to 72 ms, for half as much CPU again.

## Queries that nobody had tuned

51 ad-hoc queries ran on 20M events and 3M orders mirrored from PostgreSQL 15, and their answers were compared with its. The node had 7 cores of a busy machine. These are single warm runs, in seconds.

| query | before | after | CPU before | CPU after | cause |
|---|---|---|---|---|---|
| Group by a text, with a sum and a mean | 0.40 | 0.23 | 0.4 | 0.7 | One thread: [the lane had a quarter of the cores](sharing-a-node.md#idle-cores). |
| Group by `date_bin` | 54 | 0.30 | 70 | 1.6 | The constant interval was parsed for every row. |
| `floor(extract(epoch …) / 3600) * 3600` | 35 | 1.8 | 40 | 9.1 | Four calls on text. DuckDB's own division of wide decimals still took 19 CPU-seconds, so values that fit 18 digits are narrowed first. |
| `to_char(at, 'YYYY-MM')` | 11 | 0.26 | 14 | 1.2 | Times are now cut to what shows, so rows share a call. |
| `date_trunc` in a zone | 3.5 | 0.36 | 4.0 | 1.6 | The zone's rules for every row, and now a table. |
| `avg(amount / ms)` | 21 | 2.9 | 27 | 11 | Limbs crossed as text, and now as a struct. |
| `sum` of a `numeric` without a scale | 1.3 | 0.24 | 1.6 | 0.4 | The same. |
| Two `->>` | 4.5 | 0.75 | 5.5 | 2.1 | Every member was built to find one. |
| Mean of intervals and of their epochs | over 12 | 1.3 | over 14 | 4.1 | Fields of intervals went through text. |
| `~` | 4.2 | 2.2 | 5.6 | 9.0 | Threads contend for the cache of patterns. |

PostgreSQL, with three processes, is still two to five times as fast at the JSON, interval and division queries.

With six threads, five queries first became slower than with one: a sum of 3M rows took 12 s. The compiler had reached its limit on recompiling the loop that calls our functions, which from then on deoptimised
on every row. Query nodes now raise that limit.

### A scan of more than the caches hold

Kestrel's line items were summed with 35M changes pending in 54 files, behind S3's latency. A wall-clock profile put most of the wait in masks, which fetched the keys of later segments one request at a time. A scan that masks most of its groups now
fetches those keys ahead, and whole files within its window. Old and new ran in turn.

| caches | before | more threads alone | after |
|---|---|---|---|
| 150 MB of memory and 200 MB of disk, for about 550 MB | 12.8 to 13.8 s | 7.6 to 10.3 s | 2.4 to 3.6 s |
| Large enough, cold | 3.2 s | | 1.7 s |
| Large enough, warm | 0.17, 0.21 s | | 0.09, 0.14 s |

It still fetches every column. 720M pending rows were not run again.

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

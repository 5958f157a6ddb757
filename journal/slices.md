# Reading a tenant's rows

## The problem

A tenant's query cost 13 to 21 ms at 2M rows and 63 ms at 20M. Its rows lay in every row group, each pending segment had to be
searched and masked, and a lookup in an index wrote a Parquet file and decoded it again. The budget is about 10 µs for a small
tenant's table, and 1 to 2 ns for each row and column of a large one.

## Options

Only the last was built. The figures of the others are estimates, for 10,000 tenants, six tables and 1,000 commits a second.

| option | a cached query pays for | objection |
|---|---|---|
| Cache by run, tenant and column, and mask each piece | 3 to 8 runs, their deletes, and the overlay | A new or merged run empties its share of the cache every 10 s. That is 6,000 loads a second at about 200 µs, over a core, and many wait for the store. |
| Push each change to the slices that hold its key | Nothing | A map from every cached key to its slice doubles the memory of a packed row. |
| **A slice that names no file, advanced when it is read** | The tenant's own rows | Upkeep for slices that nobody reads, and old snapshots must load their own. |

The overlay was first going to hold copies of the new rows, at about 100 bytes each. It holds only hashes, about 30 bytes for each
distinct value in a row group, and reads rows through the ordinary caches. That is why a 5M-row transaction fits.

Chunks are packed like cached columns, and unpacked for each scan. Plain arrays would save that copy, and take about three times the memory for numbers.

## Figures

`SliceBenchmark`, on a shared machine at a load of 15 to 60. Each is a statement's mean CPU time in µs with its rows read, at about 5,000 statements a second.
A statement with no request costs 6 µs there, since threads wake with cold caches. Orders have 22 lines and one event each.

| 400,000 orders, cache of 3 GB | rows | µs |
|---|---|---|
| Small tenant, already at this batch | 18 | 7 |
| with a window | 1 | 12 |
| newest 25 and their lines | 230 | 16 |
| first query of a page, which advances or loads it | 18 | 50 to 70 |
| Large tenant, three columns | 19,000 | 115 |
| a twentieth by time | 950 | 24 |
| first query of a page | 19,000 | 450 |
| A key that is asked for once, without a slice | 1 | 60 to 100 |
| A unique code that is asked for once | 1 | 100 to 150 |

| change | before | after |
|---|---|---|
| Decoded pages are shared: a unique code | 170 to 250 | 100 to 150 |
| Links stay in the memory cache: a small tenant's events, with 800,000 orders and a cache of 100 MB | 1,450 | 415 |
| The same for its lines | 1,300 | 670 |

With that cache nearly every page of a small tenant was cold. Such a tenant is read every 20 s, and new files went through the cache faster than that.
So small slices got a queue of their own. That was measured only together with a cache of 250 MB, where a page's first read of a table took 150 to 220 µs.

With apply stopped and a transaction of 5M lines, the slowest statement in those ten seconds took about 80 ms, and first reads cost two to four times as much.

## What went wrong

- A slice that was the same at two batches was taken to be so in between. A row can come and go there, so a slice now stands for one batch.
- The model test found a missing grandchild. A child's slice keeps the rows of parents that have left, so two of its slices at one batch can differ, and a row's age does not say which had it. Rows now carry the batch at which they were gathered, and that counts only within one line of slices.
- A child with parents under two tenants is in both slices, so a request for both must take it once.

## Open

- A first lookup by key still tests a Bloom filter of each pending segment.
- Advancing probes the overlay once for each of the slice's first key values, at about 10 ns. A large tenant pays that once a batch.
- A large tenant that does not fit the cache sorts its parents' keys for every query. With text keys that was a fifth of all CPU in the run with 100 MB.

## An independent try

A tester (a model) compared 95,000 answers with a replay at their positions, while rows moved, tables changed and nodes failed, with both sources. None was wrong. [The runs](promise-checks.md#the-check-of-tenant-runs-and-slices-from-b68a6623) had tenants of up to 21,000 rows, so one of millions is untried.

- A slice goes on naming the index that it was loaded from, so `SnapshotModelTest` and the simulation could have passed with no direct read of a run. They now count those apart. Runs in `SliceModelTest` had no order column, and now some have.
- A tenant column of `char(n)`, `citext`, `interval` or `numeric` without a scale got no slice.
- `TestMirror.round` skips the pause that spreads the writing of runs, and no test checks that pause.

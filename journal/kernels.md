# Kernels

## The problem

After [streaming](streaming.md), a row of a large query cost 31 ns, and the target is 8. At full size the largest tenants have 1M to 110M shipments, so whatever did not stream went to DuckDB.

## The measure

`scripts/bench-large-queries` sends the study's 17 queries to one node on `kestrel:50M:7`, and times one thread of DuckDB on its own tables beside it. It compares their answers.
All 511 forms of the portal were also run for the largest tenant and the analysts, to see which left Java and what they cost. Their answers were compared before and after.

The node had 3 of 32 cores of an AMD EPYC with AVX-512, whose load was 25 to 150. **The same query's time varied twofold from minute to minute,** so single changes are judged by their shares of a profile.
It is a faster machine than the last entry's, so the figures of the two do not compare.

| for each row | before: ns, bytes | DuckDB then | after: ns, bytes | DuckDB then |
|---|---|---|---|---|
| Bookings by minute | 16.4, 0.9 | 41 | 8.7, 0.8 | 38 |
| Sums by day | 6.7, 0.7 | 9 | 6.8, 0.7 | 13 |
| Shipments with invoices | 37.9, 28 | 45 | 18.1, 23 | 68 |
| By customer and name | 146, 59 | 67 | 58, 23 | 116 |
| Line items by category | 9.9, 2.4 | 11 | 9.5, 2.4 | 16 |
| A lateral sum | 65, 0.9 | 26 | 12.5, 6.5 | 37 |
| Largest tenant: invoices | 92, 37 | 40 | 85, 39 | 65 |
| Its distinct SKUs | 116, 13 | 64 | 28, 7.6 | 86 |
| **Geometric mean of all 17** | **26.8, 5.5** | 34.8 | **17.3, 4.7** | 47.5 |

Each is one run. The first had three threads, a load of about 80, a cold compiler and indexes being built, so it flatters the gain. The second had one thread and a load of 180, and includes the packed cache and the work on tenants' pages.
**The targets of 8 ns and one byte are missed.**

**TPC-H at scale 1 took 0.73 of DuckDB's time on Parquet** (0.78 of its processor time), in one run on 3 cores at a load of 84, with equal answers. The last entry has 0.50 on another machine, and the target is 0.35.
No run here compares the two commits, so this may be a loss. The compiler had about 30% of the node's samples. Query 18 took 1.6 s, or 7.7 times DuckDB's time: see below.

## What left Java for its size

With `java_rows` at 100,000, which is a third of that tenant's shipments, 60 of the 511 went to DuckDB. Now 18 do: seven for their form, ten that hold more than that limit allows but too little for ranges, and one that was not looked into.

| form | forms | what it does now |
|---|---|---|
| The large table is on the padded side of an outer join | 12 | That side streams. The other is held, and its rows are marked. Those without a mark come in one more block. |
| A correlated total or a lateral sum | 5 | Its scan streams once for all outer rows, which are held. After two such passes it holds the scan instead. |
| `UNION ALL` below a grouping or a top-N | 7 | The arms stream in turn into one state. |
| `IN` and `NOT IN` | 2 | The subquery streams into its distinct values. |
| A mode, or a percentile of numerics or intervals | 6 | Only the call's inputs are kept. |
| `DISTINCT ON` | 3 | Each block leaves its groups' first rows. |
| `count(*) OVER ()` beside a limit | 4 | The top-N counts what it drops. |
| A limit without an order, or `EXISTS` | 1 | The scan counts as 40,000 rows, whatever it has. |
| Too slow in Java, and handed over | 4 | See the next table. |
| Two large sides of a join by key | 9 | [Spreading](spreading.md) runs the query for one range of the key after another, even on one node. |
| Other windows, and a `WITH` query with several readers | 7 | **Still DuckDB.** |

A merge join inside the executor was the plan. Spreading needed ranges of the key anyway, and they bound the memory of every operator, so they exist only there.

## What each change gave

| seen | change | afterwards |
|---|---|---|
| Unpacking, listing rows and picking them: 30 to 40% of a scan of one table | The Vector API, below | About 8% |
| A filter took 19% of a query | `Long.compareUnsigned` compiles to a branch. Filters now make a word of bits, and then rows. | Not profiled again. The loop takes 0.2 ns. |
| Five hash lookups for each parent of a large tenant, all missing the cache: 49% of its join | A hash that keeps the order of evenly spread keys (`KeySpacing`) | Its own lookups went from 36% to 10%, and allocating the table became 13%. |
| An exact sum of floats: 23% | Each term is split at one unit for the whole block, so that two plain sums are exact. | 12% |
| `min` of a text numbered each block's groups, and copied a row for each | One best row for each group | 2,290 to 220 ms |
| `round(x, -2)` was computed boxed | A loop | It no longer runs out of time. |
| Names were hashed beside their table's key: a quarter of a query | Columns that a primary key decides are only copied. | 13% |

## The Vector API

| ns for a value | plain | AVX2 | AVX-512 |
|---|---|---|---|
| Unpacking 13 to 20 bits | not timed | 0.27 | 0.10 |
| A test of a range, to bits | 0.77 | 0.15 | 0.09 |
| Bits to rows | 0.61 | 0.17 | 0.08 |
| Keeping the values whose bit is set | 0.80 | 0.30 | 0.13 |
| Filling stretches of 5 to 40 | 0.34 | 0.44 | 0.42 |

The last was dropped. The others are in one class, which has a plain form for other processors and for the quick compiler. Only query nodes load the module.

**Until the optimising compiler has come to them, the loops allocate every vector.** On a fresh node with 3 cores it was busy for minutes, and TPC-H's first query took 6.5 s, and 660 ms when it ran again.
So a node now exercises them as it starts, which takes about a second of one core. They are never inlined, so that this work lasts. That query then took 4.3 s, and 117 ms.

## TPC-H's query 18

We guessed that each stint computed its `IN` subquery again. It does not: that scan gets the range too. But **a lone node should not have run it in stints.**
The subquery's 6M rows were counted as held, though they stream into 1.5M groups. And stints began at 2M held rows, where a whole run holds 4M. Both are corrected.
In stints, 30% of its samples were in scans, which a range makes look filtered, so that they pass each other keys that rule nothing out.

| scale 1, 9 shared cores, load 120 to 170 | before | after |
|---|---|---|
| Query 18 repeated on a warm node, median ms | 675 and 500 | 340 |
| Its samples for each run | 171 and 128 | 132 |
| Query 18 among the 22, on a fresh node: of DuckDB's time, and of its processor time | 2.2, 1.6 | 3.3, 1.7 |
| All 22, likewise | 0.71, 0.71 | 0.67, 0.72 |

It was the only query in stints. Single runs of it took 300 to 880 ms afterwards, so **no gain in processor time is shown, and the mean's change is noise.** The earlier 8 to 10 times, on 3 and 4 cores, did not recur on 9.

What remains is the table of keys, with over a third of its samples. Each thread sees too few of the keys for an array, so it hashes them, and each merge hashes them again.
Query 22 (1.2 to 1.7) goes to DuckDB, and a fifth of its samples compare each text with each of seven in a list. Neither was changed.

## Wrong guesses

- A drawn test failed in 7 of 42 runs with disturbed threads, which looked like a race. Its query had two right answers: the maximum of 0 and 0.00. Seeded schedules now deal the blocks, so such a query fails every time.
- Keys that crowd in the ordered hash were first scattered one by one. Each thread sees only some row groups, so they do crowd, and TPC-H's query 18 waited for memory. Neighbours now stay together then too.
- The lock around held sides looked harmless. At full size, threads that waited for it kept their places on the cores, in about 30% of the samples of streaming threads. They now leave them. That was not measured again.

## What stands in the way

| what | the measurement | the way out |
|---|---|---|
| A held side is copied twice and indexed | Shipments with invoices make over 20 bytes of garbage a row. | Read it into arrays that are used again. |
| A tenant's join finds its keys three times | In the scan of parents, in that of children, and in the executor. | Hand the scan's table of keys on. |
| Packed blocks come from memory | Copying them is 8 to 17% of each profile. | Fetch the next block ahead. |
| Row values are boxed | `count(DISTINCT (a, b))` takes 1,000 ns a row. | Number the fields as a key. |
| Small tenants | The executor has 26% of their time, with no method over 1%, and 60% of their garbage, mostly from tables that grow. | Lend those tables too. |

# Kernels

## The problem

After [streaming](streaming.md), a row of a large query cost 31 ns, and the target is 8. At full size the largest tenants have 1M to 110M shipments, so whatever did not stream went to DuckDB.

## The measure

`scripts/bench-large-queries` sends the study's 17 queries to one node on `kestrel:50M:7`, and times one thread of DuckDB on its own tables beside it. It compares their answers.
All 511 forms of the portal were also run for the largest tenant and the analysts, to see which left Java and what they cost. Their answers were compared before and after.

The node had 3 of 32 cores of an AMD EPYC with AVX-512, whose load was 25 to 150. **The same query's time varied twofold from minute to minute,** so single changes are judged by their shares of a profile.
It is a faster machine than the last entry's, so the figures of the two do not compare.

## What left Java for its size

With `java_rows` at 100,000, which is a third of that tenant's shipments, 60 of the 511 went to DuckDB.

| form | forms | what it does now |
|---|---|---|
| The large table is on the padded side of an outer join | 12 | That side streams. The other is held, and its rows are marked. Those without a mark come in one more block. |
| A correlated total or a lateral sum | 5 | Its scan streams once for all outer rows, which are held. After two such passes it holds the scan instead. |
| `UNION ALL` below a grouping or a top-N | 7 | The arms stream in turn into one state. |
| `IN` and `NOT IN` | 4 | The subquery streams into its distinct values. |
| A mode, or a percentile of numerics or intervals | 6 | Only the call's inputs are kept. |
| `DISTINCT ON` | 3 | Each block leaves its groups' first rows. |
| `count(*) OVER ()` beside a limit | 4 | The top-N counts what it drops. |
| A limit without an order, or `EXISTS` | 1 | The scan counts as 40,000 rows, whatever it has. |
| Too slow in Java, and handed over | 5 | See the next table. |
| Two large sides of a join by key | 6 | [Spreading](spreading.md) runs the query for one range of the key after another, even on one node. |
| Other windows, and a `WITH` query with several readers | 7 | **Still DuckDB.** |

A merge join inside the executor was the plan. Spreading needed ranges of the key anyway, and they bound the memory of every operator, so they exist only there.

## What each change gave

| seen | change | gain |
|---|---|---|
| Unpacking, listing rows and picking them: 30 to 40% of a scan of one table | The Vector API, below | They now take 7%. |
| A filter took 19% of a query | `Long.compareUnsigned` compiles to a branch. Filters now make a word of bits, and then rows. | Under 2% |
| Five hash lookups for each parent of a large tenant, all missing the cache: 50% of its join | A hash that keeps the order of evenly spread keys (`KeySpacing`) | About 15% |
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
So a node now exercises them as it starts, which takes about a second of one core. They are never inlined, so that this work lasts.

## Wrong guesses

- A drawn test failed once in six runs on a busy machine, which looked like a race. Its query had two right answers: the maximum of 0 and 0.00. Seeded schedules now deal the blocks, so such a query fails every time.
- Keys that crowd in the ordered hash were first scattered one by one. Each thread sees only some row groups, so they do crowd, and TPC-H's query 18 waited for memory. Neighbours now stay together then too.

## What stands in the way

| what | the measurement | the way out |
|---|---|---|
| A held side is copied twice and indexed | Shipments with invoices make over 20 bytes of garbage a row. | Read it into arrays that are used again. |
| A tenant's join finds its keys three times | In the scan of parents, in that of children, and in the executor. | Hand the scan's table of keys on. |
| Packed blocks come from memory | Copying them is 8 to 17% of each profile. | Fetch the next block ahead. |
| Row values are boxed | `count(DISTINCT (a, b))` takes 1,000 ns a row. | Number the fields as a key. |
| Small tenants | The executor has 26% of their time, with no method over 1%, and 60% of their garbage, mostly from tables that grow. | Lend those tables too. |

# Long runs of the generators

Each ran on fresh seeds, on two to four cores of a busy machine. The minutes include the build. No run gave wrong rows.

| generator | PostgreSQL | commit | first seed | seeds | minutes | outcome |
|---|---|---|---|---|---|---|
| `FuzzIT`, companion off | 15 | `d44a656e` | 1799509916000000 | 20,000 | 6 | No difference. |
| The same | 15 | `5bf67911` | 1799512160000000 | 20,000 | 6 | No difference. |
| `RoutesFuzzIT` | 18 | `d44a656e` | 1799508994000000 | 10,000 | 5 | No difference. |
| The same | 18 | `5bf67911` | 1799511103000000 | 10,000 | 4 | One `53000`. |
| The same | 18 | `d60493ae` | 1799513747000000 | 2,000 | 4 | No difference. |
| `FuzzIT`, companion off and then on | 15 | `35464d89` | 1799535104000000 | 110,000 | 16 | No difference. |
| `RoutesFuzzIT` | 18 | `35464d89` | 1799536054000000 | 70,000 | 10 | No difference. |
| The same | 18 | `35464d89` | 1799536871000000 | 170,000 | 20 | Four time-outs of 60 s. |
| `SessionsIT` | 18 | `d44a656e` | 1799509318000 | 548 | 10 | Six differences, and then PostgreSQL hung up. |
| The same | 15 | `d44a656e` | 1799510274000 | 800 | 14 | Nine differences. |
| The same | 18 | `5bf67911` | 1799511332000 | 800 | 14 | Eleven. |
| The same | 15 | `5bf67911` | 1799512516000 | 800 | 14 | Ten. |
| The same | 18 | `d60493ae` | 1799513375000 | 200 | 6 | Two. |
| `SeededTransactionsTest` | 15, then 18 | `c70b11f9` | 1799600000 | 25, under both settings | 12 on each | No difference. |
| The same | 15, then 18 | `3d32a825` | 1799610000 | 42, under both settings | 19 and 18 | No difference. |

**Fixed.** About half of the sessions' differences were [commands that failed when they were prepared](bugs/command-failed-when-it-was-prepared.md). Only `d60493ae` has that fix. [Two more](bugs/failed-block-lost-its-portals.md) were mended later.

**Still open,** so `SessionsIT` still fails on about one fresh seed in a hundred:

| difference | seed |
|---|---|
| `EXECUTE` of a prepared `DECLARE` outside a block gets `25P01`. | 1799512516419 |
| A statement with two faults reports the other. | 1799511332007, 1799511332403 |
| A `FETCH` that was prepared before its cursor existed is described with that cursor's columns, and in PostgreSQL with none. | 1799513375128 |

**PostgreSQL 18 closes the connection** at seed 1799509318547, in both of two runs, when the unnamed portal is executed in a failed block after a `ROLLBACK TO` that failed. A generated session now ends before it uses an old unnamed portal in a failed block.

**The `53000`** came at seed 1799511103000065, near the start, with two clients and at a low priority on shared cores. That query names an ICU collation, whose first use takes a second. The cause was not shown.

**The four time-outs** came between seeds 1799536871154695 and 1799536871154765. The kernel's log shows that the machine ran out of memory in those minutes, beside another process of 97 GB, and killed a query worker. The 400 seeds around them then held.

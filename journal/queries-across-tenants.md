# Queries across all tenants

**Problem.** [At a tenth of the full size](portal-on-many-nodes.md), 88% of the analysts' queries were refused or timed out, though 93% of them recur.

## Why they had no shapes

One warm run of each of the 50 recurring templates, on a lived-in history of 1.6M shipments with two query nodes and no writes, at `cb22fb08`. The time is that of both nodes and their workers, compiling included.
At a tenth the last 15 minutes alone hold 14M shipments, so most windows there are ten to twenty times as large. Allocation and rows read were not counted.

| templates | how many | ms of CPU | what stood in the way | now |
|---|---|---|---|---|
| `pulse`, `top_customers`, `depots`, `month`, `versus_yesterday`, `over_limit`, `leaders`, `today_so_far`, one of `lanes` | 22 | 40 to 350 | Admission, and memory | A shape |
| `goods` | 4 | 120 to 920 | The same | A shape |
| `revenue`, `backlog`, `emissions` | 8 | 140 to 670 | Sums of floats | A shape |
| `gone_quiet` | 2 | 120 to 140 | `IN` subqueries | A shape for each |
| `handling_time`, the other of `lanes` | 3 | 170 to 660 | Percentiles, `stddev` | Scanned |
| `unbalanced`, `held`, `claims`, `find_shipment` | 8 | 50 to 210 | `LATERAL`, first rows of a join, a join on no key | Scanned |
| `gate_scans` | 2 | 30 to 40 | Few rows | Java |

Four causes were found by reading:

- A shape kept 32 bytes for each row in its window. That is 450 MB for 15 minutes of the peak, and 3.5 GB for five minutes of line items, of a node's 3.8 GB.
- Each node needed eight runs. A template of middling rank comes to one of eight nodes every three minutes.
- A refused run had cost nothing, and a spread one only its wait. Neither paid for a build.
- The benchmark trained with a clock that stood still. Its time was taken for a constant, so no window was ever seen.

## Windows without their rows

Only the last option was built.

| option | why not |
|---|---|
| Totals for each file | [They know no joins](shapes-at-the-peak.md#the-rival), and one file can hold a whole dense window. |
| Totals for a fixed grain | It must follow from the window's length, which an open bound does not tell. Five minutes hold 8,000 rows in one place and five million in another. |
| **Totals for spans that each hold a 128th of the rows** | Chosen. A run reads the spans that it cuts from the tables, at its own position. |

The price is a small scan for each run. At about 200 ns a row and a quarter of a core for each GB, it equals the heap's at four runs a second, so shapes that are asked more often keep their rows.

A float is cut into four integers, so its sum is [exact](exact-float-sums.md) and a row can be taken away again. A row that those cannot hold sends its runs to a scan.

## Measured

2.3M shipments, 1.2M of them in the last 15 minutes, with no writes, on a busy machine. Times are the client's, over successive runs of one statement. The heap with rows is arithmetic, and leaves the groups out.

| template | scanned | from the shape | heap | with rows |
|---|---|---|---|---|
| Revenue by region for 15 minutes, with an average of floats | 106 to 495 ms | 2 to 19 ms | 0.18 MB | 77 MB |
| The top 20 customers of 24 hours | 129 to 458 | 27 to 93 | 28 MB | 30 MB |
| Distinct customers by minute, for 3 hours | 80 to 499 | 17 to 84 | 58 MB | 20 MB |
| Distinct customers by day, for 30 days | 70 to 199 | 7 to 32 | 75 MB | 37 MB |

At this size spans save little where groups are many, since each group takes over 100 bytes. Five shapes took about 0.04 cores each beside 5,000 commits a second, by 40 s of profile. Half of that was finding old rows.

In `bench portal` on 50M rows, with 5,000 commits and 4 analyses a second on two nodes with heaps of 3.5 GB, analysts had a p90 of 1.6 s, and 2 of 378 timed out. Only five shapes were admitted, since few scans are costly at that size.
`unbalanced` and the two novel templates took 40% of the time. All 29 answers that were compared with a scan agreed. There is no such run of the earlier code, and the owner and the new admission were not measured by themselves.

## What went wrong

At first each build took its own threads, and any scan of half a second was costly. A run with 15 analyses a second on an overloaded machine then started 22 builds, and collapsed.
Rare shapes' builds now share a quarter of the cores, and a costly scan must have four million rows. That run was not repeated.

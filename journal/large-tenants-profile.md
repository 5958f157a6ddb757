# Where the portal's CPU goes at 20M rows

5,000 queries a second on eight cores leave about 1.4 ms for each. On a quiet machine they took 2.4 to 4.1 ms at e77b8691.

## Roofline

This is an estimate. The mean tenant of a query has about 30,000 line items. At 2 ns for each of three columns, and 10 ns to join and group a row, reading all of them takes 0.5 ms.
A statement's fixed cost adds 0.1 ms. Most queries read less.

## Profile

It was taken at b68a6623, with a heap of 16 GB, row security, 1,000 commits a second and 1,500 queries a second offered.
The machine's load was 150, the node used 2.7 of its eight cores, and it fell behind. It had run for under three minutes, so this shows a node that is warming up.

| threads | share of CPU |
|---|---|
| Sessions, with their calls to DuckDB | 68% |
| The JIT compiler | 16% |
| The collector | 6% |
| Shapes | 3% |
| Upkeep of slices | under 1% |

The worker process is not in that table.

| Java samples, which overlap | after one minute (511) | after two (479) |
|---|---|---|
| Reading runs | 25% | 14% |
| Reading an index without a slice | 24% | 9% |
| Loading and advancing slices | 10% | 10% |
| The executor | 13% | 23% |
| Translation | 17% | 13% |

In the next two minutes shapes took over. Of 2,091 samples, 23% added rows to shapes, half of those in `Groups.index`. Scans had 15%, the executor 10%, and translation 7%.
The collector rose from 3 to 35 CPU seconds a step, more than the sessions took. That build lacks d671913f, which keeps fewer shapes and keys.

## Not tried

Nothing was changed on this evidence. These follow from it and from the code.

- `KeptSlice` doubles its allowance from 16,384 rows at each refusal. So 2.7M line items are refused eight times before they are loaded, however many of them those queries read. The allowance could grow by the rows that were read instead.
- `Gathering.liveEntries` tests two masks for each entry. It was 17% of the first profile, with its filter. It could test a range of a file's rows once.
- A slice that is loaded again, for a new column or after eviction, starts from the first allowance.

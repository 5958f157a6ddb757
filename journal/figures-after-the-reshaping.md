# Figures after the router and row security

The question was whether reshaping the query path, dropping the log's pins and adding row security cost anything. Each pair of versions ran in turn on one machine of 32 cores that ran nothing else.

## Five panels

`./tidewater bench --start-rows 10M --warm-up 45s --duration 30s`, at 25,000 commits/s. The machine's host was busy, so the table gives the seconds for which its cores waited for the host's. No run had a wrong answer.

| version | cores waited | dashboard p99 | commit p99 | gates |
|---|---|---|---|---|
| 0.4.0 | 1,358 s | 43.9 ms | none acknowledged in time | missed |
| `d9532c84` | 788 s | 36.1 ms | 9,495 ms | missed |
| 0.4.0 | 666 s | 17.9 ms | 324 ms | missed |
| `d9532c84` | 69 s | **7.7 ms** | 24 ms | passed |
| 0.4.0 | 25 s | **8.0 ms** | 34 ms | passed |
| `d9532c84` | 292 s | 18.1 ms | 1,154 ms | missed |

Only one run of each had the cores to itself, and those two are alike. Staleness p99 was 1.42 s in both. Without pins the store got 350 requests for a million rows, against 320.

## A portal of about 490 templates

2M rows and 10,000 tenants beside 1,000 commits/s, with the server on 8 cores. After 30 s of warm-up each run had two steps of 20 s. The ranges cover three runs. Every checked answer was right, and none leaked.

| server | queries a second | templates refused | CPU for a query | tenants' p99 |
|---|---|---|---|---|
| 0.4.0, without the templates that it refuses | 200 | 56 | 13.2 to 17.3 ms | 93 to 143 ms |
| `cc41421d`, filters by hand | 200 | 0 | 13.4 to 16.1 ms | 68 to 95 ms |
| `cc41421d`, row security too | 200 | 0 | 13.4 to 16.8 ms | 63 to 97 ms |
| An indexed PostgreSQL standby | 200 | 0 | 5.1 to 6.5 ms | 26 to 28 ms |
| The same | 4,000 | 0 | 1.8 to 2.1 ms | 61 to 139 ms |

Row security ran beside the filters by hand, on other cores. In the same step it took from 1% less to 9% more CPU. The mirror still takes seven times the CPU of a busy standby, since every query goes through DuckDB and a tenant's rows are scattered.

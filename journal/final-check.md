# An independent check of the promises

The claims below were listed afresh from the promises and the user documents, without reading the mirror's code, and then held against [the checker](chaos.md):
would a recorded history show a breach?

## The claims

| claim | check | before this review |
|---|---|---|
| An acknowledged commit reaches `live`, `applied` and the feed, at its position. | `durable`, `source` | Held. |
| A read is an exact prefix across tables, feeds and DDL. | `prefix`, `feed`, `commit_order` | The `bytea` column was written and never compared. It now is, in tables. |
| A `REPEATABLE READ` block has one position, and past `tables.retention` gets `72000`. | `one_position`, `prefix` | Blocks lasted milliseconds, so cleanup seldom met one. Some now last up to 36 s. |
| A read gives the right answer or a clear error. | `read_errors` | Any error passed, even "no such table" or an internal one. The check is new. |
| Nothing appears twice, and a refused commit never appears. | `once`, `feed` | `57P03` in reply to `COMMIT` counted as unknown. It is now a refusal. |
| Positions never go back across nodes, nor within a cut-off session. `min_position` is met. | `monotonic`, `one_position` | Held. |
| When healthy, `live` is at most 30 s behind. | `fresh` | Held. |
| With `max_staleness`, a read fails rather than show older data. | `max_staleness` | Never set. The check is new, and it found the bug below. |
| After faults everything catches up, and until then `status` names a cause. | `progress`, `explained` | Held. Any problem counts as a cause, even the wrong one. |
| At `source.max_backlog` writes are refused, and nothing is dropped. | `bounded` | Held. |
| The store is linearizable, and returns no wrong bytes. | `linearizable` | Held. |

## Changes to tests

Their authors had loosened four tests.

| change | finding | now |
|---|---|---|
| The simulated store's delay fell from 20 ms to 3 ms once faults ended. | It hid no wedge, but loosened far more than it needed to. See below. | 20 ms, except while target tables catch up on a host with neither threads nor a key cache. |
| The simulation's last full read used a new query node. | A node that never read again after the faults would have passed. | The old nodes must answer in full too, unless their cache is the tiny one. |
| Most seeds run 5 or 10 s of traffic, where all ran 25 s. | A seed checks 60 versions in place of 104. The faults are the same, and a quarter still run 25 s. | Kept. Seeds 0 to 7,999 also pass with 25 s each. |
| The differential test expects `record` and `regtype` to be described as `text`. | Names and values must still be equal, and the type exactly `text`. [The manual](../docs/querying.md) says so. | Kept. |

With the delay put back to 20 ms and the deadline lifted, these were the longest times to catch up, in simulated seconds:

| seeds | `live`, with threads | `live`, without | `applied`, with threads | `applied`, without | over 30 s |
|---|---|---|---|---|---|
| 3,000 as drawn | 4.1 | 9.6 | 8.1 | 29.7 | 0 |
| 600 with 25 to 60 s of traffic | 2.9 | 15.7 | 14.0 | 60.6 | 7 |

All seven were target tables, on hosts without threads and with no key cache. They wrote 76 to 192 versions meanwhile, and finished. A real node has threads.

## Not checked

- `source.max_pending_rows`, and the rollback of an open transaction that holds the log. `BoundsTest` covers the source's bounds without faults.
- The Iceberg catalog under faults.
- `pause apply`, dropping or renaming a table, widening a type, and keys or values other than `bigint` and `bytea`. The simulation has these; the real cluster under faults does not.
- Damaged blocks, `--accept-data-loss`, and adding or draining a store node, during a recorded history.
- That service goes on while one node is out. The checker allows any stall that `status` explains; `bench failure` measures it.
- Loads near the peak, and runs longer than a quarter of an hour.
- PostgreSQL as the source and S3 as the store were not run again after [the earlier runs](chaos.md#runs).

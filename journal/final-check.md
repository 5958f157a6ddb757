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

## Runs

All ran commit 2d3aa74 for about 13 minutes, once each, on AMD EPYC virtual machines. Each had 3 store, 3 source, 2 apply and 2 query nodes, and the store's injected faults on.

| cluster | seed | faults | commits acknowledged | reads checked | result |
|---|---|---|---|---|---|
| One machine, 8 cores, `--isolate --rate 300` | 101 | 71, of all 14 kinds; 17 in a giant transaction and 8 in DDL | 133,060 | 9,066 | All 15 checks passed. The slowest recovery took 21 s. |
| One machine, 6 cores, `--isolate` | 102 | 64, of 13 kinds; 17 and 13 | 54,535 | 8,425 | Passed. The slowest recovery took 46 s. |
| Ten 2-core machines with TLS, `--config --rate 200 --giant-rows 300k` | 103 | 14 power losses, 11 partitions, 9 pauses | 99,026 | 10,813 | Passed, and so did `verify`. |

One of the last run's power losses hit all nodes, three hit a whole group, and after two the node came back with an empty disk. One hit every source node while the store was out of their reach.
Only seed 101 drew `store_outage`, so only there did `bounded` test refusals: 1,098 transactions got `53000`, and the backlog passed its 32 MB by at most 206 KB.

The simulation, made stricter as below, passed seeds 0 to 19,999 on a draft of cddfffa.

## What failed

**`max_staleness` let old data through after a clock had been ahead.** It happened in two rehearsals: seed 9004 on one machine, and seed 9005 on ten, where the source's clocks were 5 minutes ahead for 2 s.
Commit times never ran backward, so all later commits carried that future time until it came. Staleness is measured from them, so it was negative. With the limit at 4 s, reads came back over 12 s stale.
Since ed0b265, commit times follow a clock that steps back by more than a second. Both runs pass with the same faults.

What remains is that the setting compares two clocks. While a query node's was 5 minutes behind, it answered with data 6 s old. The documents now say so, and the check excuses a read if a clock was wrong
between its newest commit and its end. The history of seed 9004 still fails with that excuse, on 20 reads of the first 55.

**Ten nodes on two cores did not recover in time. This is not fixed.** At 2d3aa74, under `taskset -c 0,1`:

```sh
./tidewater chaos --seed 1 --faults 5 --fault kill,pause,empty_disk,old_disk --rate 30 --giant-rows 20k
```

It failed `fresh`, `progress` and `explained`. No commit was lost and no answer was wrong. The first recovery took 118 s, and the second passed the limit of 120 s.
While a wiped store node fetched its copies, calls within the store's group timed out, and it had no leader for 43 s. It recovered by itself once the load stopped.
The likely cause is the lack of processor time, to which the new long reads add an unmeasured share. `explained` failed only because `status` is not sampled during the last reads.
Meanwhile `status` called copies that had not been fetched yet "damaged". With one store, one source and one apply node, the same command passes on two cores, in 136 s.

## Changes to tests

Their authors had changed these tests.

| change | finding | now |
|---|---|---|
| The simulated store's delay fell from 20 ms to 3 ms once faults ended. | It hid no wedge, but loosened far more than it needed to. See below. | 20 ms, except while target tables catch up on a host with neither threads nor a key cache. |
| The simulation's last full read used a new query node. | A node that never read again after the faults would have passed. | The old nodes must answer in full too, unless their cache is the tiny one. |
| Most seeds run 5 or 10 s of traffic, where all ran 25 s. | A seed checks 60 versions in place of 104. The faults are the same, and a quarter still run 25 s. | Kept. Seeds 0 to 7,999 also pass with 25 s each. |
| The differential test expects `record` and `regtype` to be described as `text`. | Names and values must still be equal, and the type exactly `text`. [The manual](../docs/querying.md) says so. | Kept. |
| `bounded` lets the backlog pass the bound by 1.5 MB, where it allowed nothing. | That is one chunk and one wide row, the writes that can be under way. It also gained the demand that nothing begun at the bound commits. | Kept. |
| `RecoveryTest` waits for a damaged file's bytes to go, and no longer for its name. | A rebuilt file may have the same name. The read must still fail first, and count all rows afterwards. | Kept. |
| The same commit cut that class's model test from 10 rounds to 8. | The checks are the same, on a fifth less work. | Kept. |

With the delay put back to 20 ms and the deadline lifted, these were the longest times to catch up, in simulated seconds:

| seeds | `live`, with threads | `live`, without | `applied`, with threads | `applied`, without | over 30 s |
|---|---|---|---|---|---|
| 3,000 as drawn | 4.1 | 9.6 | 8.1 | 29.7 | 0 |
| 600 with 25 to 60 s of traffic | 2.9 | 15.7 | 14.0 | 60.6 | 7 |

All seven were target tables, on hosts without threads and with no key cache. They wrote 76 to 192 versions meanwhile, and finished. A real node has threads.

## Not checked

- `source.max_pending_rows`, and the rollback of an open transaction that holds the log. `BoundsTest` covers the source's bounds without faults.
- `pause apply`, dropping or renaming a table, widening a type, and keys or values other than `bigint` and `bytea`. The simulation has these; the real cluster under faults does not.
- Damaged blocks, `--accept-data-loss`, and adding or draining a store node, during a recorded history.
- That service goes on while one node is out. The checker allows any stall that `status` explains; `bench failure` measures it.
- Loads near the peak, and runs longer than a quarter of an hour.
- PostgreSQL as the source and S3 as the store were not run again after [the earlier runs](chaos.md#runs).

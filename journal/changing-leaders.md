# Changing the leader, and what a follower may acknowledge

## The problem

Ratis changes its leader only after silence. So a leader with a full or hung disk kept the lead, since its heartbeats need no disk, and a leader that had been killed cost a whole time-out:
a follower notices after one or two of them, 0.5 to 1.5 s. Shorter time-outs were no answer, because [a machine short of processor time](two-cores.md) needs longer ones.

## Choices

Each rule goes by evidence that a starved machine does not produce, and only starts an ordinary election.

| case | option | why not, or why |
|---|---|---|
| Dead leader | Shorter time-outs | They depose leaders that are only slow. |
| | Stand when the stream of appends breaks | Streams also break whenever a leader replaces one. |
| | **Stand when a majority cannot connect to the leader's port** | Chosen. The kernel accepts connections for a slow or paused process. The followers compare logs first, and only the best stands, so votes do not split. |
| Slow disk | A limit on the time of a sync | On a disk that all members share, the lead would go round for ever. |
| | **The time by which the leader's sync trails both followers'** | Chosen: 1.5 s, in one wait or an unbroken run of waits of 200 ms. A hand-over rolls back open transactions, so one hiccup should not cause it. |
| Full disk | Step down, and let anyone win | The full node has the longest log, and often wins again. |
| | **Hand over, if followers enough for a majority have room** | Chosen. Otherwise the leader stays, and tells its clients `53000`. |

The options that lost were not built. A store leader needs no rule for a full disk: its log fails, it restarts, and its closed port starts the election.

### A paused leader that is the client's first host

Writes stopped for 5.4 s, though a successor led after 1.5 s at most. pgjdbc gives up on its connection after `socketTimeout` (2 s), tries the first host again for `sslResponseTimeout` (1 s), and then
once more without TLS, for another `socketTimeout`. Its timeouts are whole seconds, and its cache of hosts skips the followers, one of which now leads. With `loadBalanceHosts=true` half of the connections reach
the new leader first, and the other half still wait 3 s more. libpq has no time-out unless told, and waited for ever, so `tidewater env` now gives it one.

Keeping the leader last in the list would serve every client, but it costs a second change of leader after each recovery. It was not built.

## Bugs

Each has a test that failed before its fix.

| bug | found by | cause | fix |
|---|---|---|---|
| **An acknowledged commit was lost.** | Reading Ratis's follower. `AppendOrderTest` then lost one at the first try. | A follower checks an append's term under its lock, and queues the entries outside its log until the last append has synced. Meanwhile it votes for a candidate that lacks them, and later acknowledges them to the old leader. A slow disk widens the window from microseconds to seconds. | The queue is off, and appends, snapshots and votes take turns. Followers now also sync several appends at once. |
| A follower acknowledged an entry before its sync. | The same reading. It appears only once that queue is off. | Ratis answers at once for entries that it already has. | Such an append waits for the sync. |
| A member kept entries that had never committed, and as a leader would have sent them to a laggard. | Reading. | Ratis keeps a log that reaches past a snapshot that it is sent, without comparing terms. It takes a deposed leader with a long uncommitted tail. | Such a log is dropped. |
| A source node that stayed up took writes on an old history check. | Reading; [the test](../standins/source/src/test/java/io/tidewater/source/RecoveryTest.java) wipes both others. | The check belonged to the process. But the others may have committed more without it, and then lost their disks. | A new leader trusts the check only if a majority has held it since it last started. Otherwise it asks the metalog. A leader among a majority that has restarted loses its term. |
| A node whose disk had filled never came back. | `chaos --isolate --seed 21`, at its first fault. | Closing Ratis waits for committed entries to be applied. If one then fails, the applying thread spins for ever. | `RatisShutdown` stops that thread, by reflection. |
| **Refilling a wiped node killed the leader, and then its successor.** | `bench failure` at the peak, with 3 GB of rows. Earlier runs had too few. | Ratis keeps each chunk of a snapshot for its time-out of 24 s, answered or not. At the disk's speed that is more than a 4 GB heap. | The chunks take turns in ten buffers. Pacing them to fit the heap would have allowed about 40 MB/s, little more than the rows grow by. |
| At the peak, writes stopped for 4.4 s when the leader was paused. | The same run. | The node that had been killed before counted as healthy once it had applied the log as of its start. It was elected, and we infer that it first had seconds of later log to apply: that run's logs were lost. | A member has caught up only once it is within an election time-out of its leader, and only such a member is handed the lead. The gap was then 2.3 s. |
| A member with an intact disk was sent five snapshots in ten seconds. | The log of a run on [slow cores](two-cores.md#slower-cores). | Ratis replaces a sender after any exception, and we do after a refusal that may be stale. It takes the new sender's follower for a new member, which always gets the snapshot. | The new sender starts at the commit index, and the follower's answer says what it lacks. |
| A deposed leader answered "duplicate key" and "no such table" from its outdated rows. | Reading. | Only rows and empty updates had a quorum check. | These errors have one too. |
| A lone member did not start after damage in old log. | Reading. | The log was cut at the damage, below its snapshot. | Damage that the snapshot covers drops the log before it, and loses nothing. |

Before the snapshot's fix, a leader and its successor also ran out of heap on separate machines, a minute after a node had been restarted on its own disk. The successor never committed its takeover, as if both
had been sending that node a snapshot. A replaced sender would explain that, though we cannot show that it was the cause. A leader logs each snapshot that it sends.

Two more were found by reading and have no test, since each needs a power cut at the right moment:

- Ratis takes every record that it finds at a start for synced, though a kill may have come between a write and its sync. We now sync the open segment first.
- Ratis never syncs a snapshot that it receives. It drops the old one and the log, and acknowledges later entries, while our own sync came only with the restore. A power cut in between would have cost
  the member its disk, and those entries too if the leader's disk was then lost. We now sync the snapshot before Ratis puts it in place.

### A log that ends within its snapshot

With `--accept-data-loss`, a lone store node now goes on from the snapshot. A lone source node still refuses. Its rows are copied while entries are being applied, so without the log they may hold part of a
transaction, and nothing says which provisional rows had committed. Taking the copy between entries would stall commits for a flush. It would gain little: such a source is nearly always older than the mirror,
and could take no writes. The window is the log between the snapshot's label and its reach, which is the last few seconds before the snapshot unless capture was behind.

## What replication costs

Three source nodes had held 23,000 commits/s where one held 25,000, and we suspected Ratis. These are cores at 25,000 commits/s with 20 analysts, from 2M rows, by async-profiler. One run, on a 32-core machine that other work kept full.

| | leader | each follower |
|---|---|---|
| Ratis, gRPC, TLS and the log's syncs | 0.3 | 0.2 |
| Applying entries, mostly RocksDB's memtable | 0.8 | 0.9 |
| RocksDB's flushes and compactions | 0.5 | 0.7 |
| All | 7.2 | 2.0 |

So a follower is mostly a second copy of the row store, and the disk, which took 250 to 420 MB/s, is the nearer limit. What Ratis did cost was latency: with its queue, a follower synced each message by itself.
Three members in one process, with entries of 80 KB and four in flight, alternately, after one pair to warm up:

| follower's queue | entries/s | p50 | p99 | CPU an entry |
|---|---|---|---|---|
| On, as in Ratis | 758, 738, 662 | 3.5 to 4.2 ms | 17 to 74 ms | 3.5 to 4.5 ms |
| **Off** | 872, 1,139, 1,085 | 3.2 to 3.8 ms | 9 to 14 ms | 2.9 to 3.6 ms |

## Looked at and dismissed

| suspicion | why it does no harm |
|---|---|
| Ratis swallows an error when it closes a segment. | The last write before that has always been synced, or has failed the log. |
| Ratis does not sync the directory after it renames its vote, or cuts its log. | A member trusts neither after a start. A new segment's own sync makes its name last on ext4 and XFS. [We later closed this](durable-names.md). |
| A leader remembers what a wiped follower had acknowledged, and commits on that. | The entry is then on the leader's disk alone, which is the one lost disk that is promised. The follower cannot vote until it has a floor above it. |
| A member lowers its floor after a long time without a leader. | It does so only if all answer, and its own log still weighs in its vote. |
| An append raced with a snapshot's install, and the log's writer met a gap (seen once, on two cores). | The writer stops before it writes, and the member restarts. The two now take turns. |
| A source snapshot holds half an entry, or a sweep that is half done. | The entry is applied again from the log, and both are idempotent. Nothing reads the rows until then. |

## A leader that is elected again

`SuccessionTest` once waited 60 s in vain for another member to lead. In seven timed runs the leader stepped down after 9 s. Five times another led a second or two later, and twice only after 11 s more.
That fits a member that wins the election which it caused, having the longest log, and then waits its 8 s again. Six such wins in a row would fail the test about once in 500 runs. The failed run left no log, so this is inferred.

Such a member now steps down after 2 s, three times in four. The fourth wait is whole, so followers that need several seconds for a write still commit.
Pausing its elections was not tried: a candidate without an election counts as a failed member here.

# Three source nodes of eight cores

The aim is 25,000 commits/s with a commit p99 of 50 ms. Three such nodes had held 16,000. **The rate now holds on Zen 5 nodes, but the p99 does not, and neither does a new leader work off its queue at once.** [The next round](source-at-full-size.md) built both designs that are only reasoned here.

## Where the leader's time goes

The profile is flat. At 25,000 commits/s with TLS, by async-profiler: sockets and TLS 17%, RocksDB's reads 14%, applying entries 10%, capture 8%, zstd 6%, inserts 7%, and parking and waking threads about 10%.

| change | why |
|---|---|
| An entry waits up to 7 ms for more commits, not 4. | Each entry wakes a chain of threads on all three nodes. One run at 10 ms was no worse; the runs vary by more than the two differ. |
| One poller thread, and carriers for three quarters of the cores. | Fewer wake-ups, and cores for the log's threads. |
| Memtables of an eighth of the heap, not a sixteenth, and an automatic heap of up to 8 GB. | Half of the bytes written were compaction's. |
| Objects are promoted after one collection. | Young pauses of 36 to 59 ms, every few seconds, became 6 to 13 ms. One remark pause still took 55. |

They were not measured one by one. On separate Zen 5 virtual machines of 8 cores, with 5 analysts and 2M or 10M starting rows:

| at 25,000 commits/s | leader's cores | follower's cores | written by each node |
|---|---|---|---|
| Before: 4 s of one run, during a compaction | 5.4 | 2.4 | 101 to 134 MB/s |
| After: 185 s of one run, with its compactions | 5.1 | 1.4 | 63 MB/s |
| After: 25 to 35 s of three more runs | 4.8 to 5.3 | 1.1 to 1.4 | 45 to 56 MB/s |

The first row is too short to be a fair mean. The older code held the rate on these nodes too, so the 16,000 belongs to slower ones, where we have not run the new code. On a crowded 32-core machine at 15,000 commits/s,
one run each, the leader went from 460 to 341 µs a commit and a follower from 103 to 80.

The ceiling is about 31,000 commits/s, where the leader's machine is full. A second's commit p99 is mostly 40 to 80 ms, and reaches 300 to 700 after a slow second, because the surplus that works a queue off is small.
The load generator's own collector pauses for 15 to 20 ms every second.

| tried or considered | result |
|---|---|
| ZGC | One run. It caught up at about 27,500 commits/s, against 30,000. |
| Huge pages for RocksDB's memory | No difference that one run could show. |
| One RocksDB value for all rows of a key prefix | Only reasoned. It would cut applying, flushing and compacting severalfold for composite keys, but needs a merge operator and a migration. |
| Capture on a follower | Only reasoned. It would move about a tenth of the leader's work. |

## Hot rows

A lock was held through its commit's sync and replication, so one row took a few hundred commits a second at most. Sending a wanted commit's entry at once (`20b9970`) still leaves a sync between two writers.
Now such a commit shows its rows to the next writer, and gives up its locks as soon as it is queued. What commits is a prefix of the queue, so nothing outlives a commit that it built on.

- READ COMMITTED lets a transaction that waited for a commit see all of it. So its later scans have the queued rows laid over storage.
- `SELECT`, a duplicate key and an empty commit wait until what they saw is durable. A statement's count of rows does not, but then its transaction cannot commit.
- Records that share rows go into one block, because blocks are applied side by side. The log's format is unchanged.
- Large transactions, DDL and changes of keys keep their locks as before.

With 64 pgbench clients that each insert a random key and update one of four rows, on three nodes of one crowded machine, the rate went from 181, 352 and 343 commits/s to 2,434, 3,920 and 3,938.
On separate machines, with two of the three nodes up, it was 6,984. `HotRowsTest` compares such transactions with the same ones run one after another.

## A new leader

A follower has never run the SQL path, so it now rehearses once the source is busy. That was not enough. With the leader killed at the peak, one second had no commit, and the new leader reached 25,000 commits/s after 7 s,
while 1,250 clients logged in again. Its queue of 3 to 4 s was still there 45 s later, since it averaged only the offered rate. We added TLS to the rehearsal afterwards, and have not measured that, nor the same run without any rehearsal.
Its block cache is also cold. The remedy is probably more headroom, by one of the two designs above.

When a leader is paused, connected clients notice only at their own time-out, which for pgjdbc in the benchmark is 2 s. The longest gap was 2.2 s, and 0.8 to 1.0 s after a kill, at 12,000 commits/s on one machine.

## At the peak

Three nodes, each on its own Zen 5 machine of 8 cores, hold the benchmark's 25,000 commits/s: the leader uses 4 cores, the follower that captures 2.3 and the other 1.2, and each writes 68 MB/s. In one run of six minutes
the commit p50 was 11 ms and the p99 102. The ceiling is about 30,000, so at that load the queue from a change of leader lasts a minute or more.

`source.storage = dense` cuts Kestrel's rows from 47 bytes on disk to 28, and to 25 once they are fully compacted. It costs about 0.45 µs more for each row that compaction writes.

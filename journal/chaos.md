# Checking the promises on the real cluster

## The problem

The [simulation](simulation.md) covers the mirror's logic, but not Ratis, RocksDB, sockets, disks or processes. `tidewater chaos` covers those, from outside. Its checks were written from the
promises and the user documents before the mirror's code was read, and the module may not depend on that code.

## Choices

**Where the commit order comes from.** A client cannot know where a commit with an unknown outcome landed, and PostgreSQL tells it no position at all. Searching over outcomes doubles the work
with each unknown one. Instead every transaction inserts its id into a ledger table, and the ledger's feed proposes the order. That order is held against every acknowledgement, refusal and
real-time constraint, and against the source's own final tables. It is then replayed on plain maps, and every read is compared with the result. A mirror that lies about the order fails the first
step. The price is that the feed must be readable at the end; if it is not, `durable` fails.

**Partitions.** Proxies need no root, but every address in the cluster's file would have to differ by caller. A namespace for each node needs bridges and turns TLS on. We use one namespace,
with nodes on loopback under different group ids, and nftables rules on those. Clients are never cut off, so a deposed leader or a stale query node keeps being asked. The other two were not built.

**Power loss on one machine.** Each node has an ext4 image, which is shut down without flushing its journal. Runs on separate machines confirmed what this finds.

**Iceberg** is read with Iceberg's own library for the plan and the deletion vectors, and DuckDB for the Parquet files, by field id. Both were in the build already; Iceberg's own Parquet reader would bring Hadoop.
Its answers are recorded as reads of a third database, so the same checks hold them.

**The store's history** moves to three new keys every 150 calls, and sooner after writes with no answer, so an exhaustive search for an order stays short, lists included.

## Runs

The first two rows ran on a shared 32-core machine at a load of 40 to 120, so timeouts fired often. The built-in store always had its injected faults on.

| cluster | faults | load | result |
|---|---|---|---|
| One machine; 1, 3 or 5 store nodes and 1 or 3 source nodes; 11 runs | 710, of which 137 in a giant transaction and 84 in DDL | 100 commits/s offered; 465,724 acknowledged, 76,787 reads checked | No wrong answer and no lost commit. Two runs wedged, on the first bug below. Both seeds passed after the fix; the nine runs that passed had 642 faults. |
| One shared machine, `--isolate`, with Iceberg reads; seeds 21, 3 and 22 | 95, of which 23 full disks and 10 slow ones | 36,036 commits, 472 Iceberg reads | Passed, after seed 21 had [wedged a node](changing-leaders.md#bugs) and that was fixed. |
| PostgreSQL 15 into MinIO | 50, of which 12 crashes of PostgreSQL | 24,281 commits | Passed. |
| PostgreSQL 15 and 18 into MinIO, with large transactions streamed; 6 runs | 180, of which 50 crashes of PostgreSQL | 97,591 commits | Passed. Its tables start empty, so `CopyUnderFaultsTest` covers copies: 24 histories passed. |
| Ten 2-core virtual machines, with TLS | 16 power losses, of one node, a whole role or all; 20 partitions; 1 pause | 85,291 commits, giants of up to 500,000 rows | Passed. |
| Four 8-core virtual machines, a cluster on each | 124 | 556,246 commits, giants of up to 1M rows | Passed. |

### Killing capture under a 5M-row transaction

Capture runs in the source's leader, which was killed three times, with 1 GB heaps, small commits beside it, and `live` polled throughout. One run, on a shared machine.

| killed | outcome |
|---|---|
| With 4M rows of a `COPY` sent | Rolled back. No row was ever seen. |
| Just after the commit of a 5M-row `COPY` | Whole in `live` 6.3 s later. |
| 2 s into the upload of a 5M-row `UPDATE` that had committed while the store was paused | Whole in `live` 1.6 s later. |

All 177 answers showed all of a transaction or none. The feed had each change once, all 625 small commits were there, and `verify` passed.

## The checks can fail

`CheckTest` breaks each promise in a small history. On the real cluster:

| removed | fault | caught by |
|---|---|---|
| Every `fsync` and `fdatasync`, through a preloaded library, on separate machines | One power loss of all nodes | `durable` (1,462 commits), `prefix`, `feed`, `monotonic`, `linearizable`. The cluster came back healthy. |
| The same, on one machine | `power_loss_all` | `durable`, `progress`, `linearizable` |
| The old-disk rule: a member that starts trusts its disk | `forgetful_majority` on the source | `durable` (552 commits), `fresh`, `progress` |

We expected random wipes and partitions to expose the missing old-disk rule. A run that was stopped unchecked had recovered from its first 16 or so: it takes three particular faults on three nodes in one order.
That sequence became the fault `forgetful_majority`, which caught it at the first try.

## Bugs found

| symptom | cause | fix |
|---|---|---|
| After a full disk, a store node never started again (seeds 7 and 8). | Ratis writes its term and vote to a draft, and renames the draft into place even when the write failed. The file was empty. | `DiskRepair` rewrites it with the log's last term. A forgotten vote is an old disk, which admission already makes safe. |
| On 2 busy cores, a wiped store node was still "starting" after two minutes, and `status` said no more. | It was auditing its disk, short of processor time. The audit also began again whenever a request timed out. | `status` names the audit, which now keeps its progress. That did not cure the case: see below. |
| After its first fault, `bench failure` showed no cost for a paused query node. | Every analyst had moved to the second node, and the victim was always the first. It also charged staleness to the phase before. | Victims alternate, and each fault begins inside its phase. |
| Source problems read `source-1: source-1 It has no leader` | The name was added twice. | Once. |

One check was wrong. `bounded` first demanded that the backlog never pass the bound, and failed by about 200 KB in three runs. The promise is that writes are refused at the bound, and a write admitted just
below it still finishes. It now fails if any transaction that begins after the bound was reached commits, or if the backlog passes it by more than the writes that can be under way. Those three histories pass it.

Not fixed at the time ([what came of it](#ten-nodes-on-two-cores)):

- Ten nodes under this traffic saturate 2 cores (which here were shared as well). Recoveries then took 73 s to over two minutes, and both finished runs failed `fresh` and `progress`, with every answer right.
  Six nodes failed `fresh`, at 38 s. Five nodes passed, and so did ten with the first compiler tier alone. So `ChaosIT` used five nodes and that tier, with the checks unchanged, and CI did not run chaos on replicated groups.

## Review: capture's epoch is not the consensus term

The design makes the term the epoch. Capture uses the head's epoch plus one, after a quorum check ([why](capture-batches.md)). We found it sound:

- Safety never came from the number. It comes from creating the next slot, which one writer wins. Rivals may try the same epoch, but only the winner uploads objects under it.
- The term was there to stop a duel. A deposed leader that passed the quorum check read its head before any successor wrote, so its one pending fence either loses its slot or is fenced in turn. It cannot pass another check.
- A fence that lands late only starts an epoch with no writer, and costs the real one a restart.

The order of the steps had a flaw. The source compared its history with the head before the quorum check, so a deposed leader could take its successor's commits for signs of an old disk,
and tell the operator to restore it. No run showed this. The quorum is now asked first.

## Ten nodes on two cores

`ChaosIT` failed `fresh` and `progress` on 2 busy cores, where a restarted node took over 70 s to serve. It was first cut down to five
nodes, which hid the fault and left CI with no chaos on replicated groups. The test is back as it was, and the system changed: ten
JVMs were spending both cores in the optimising compiler, so nodes with less than a core each now use the first compiler alone. That was not
enough: [the test still failed there](final-check.md#what-failed-then). [Later changes](two-cores.md) made it pass most runs.

# Copies: standbys, many tables, replaced values and keys on disk

All figures are single runs on PostgreSQL 18, with the server and every node on three cores of a machine at a load of 40 to 100. The compilers of four new JVMs took a third of those cores, so compare the figures only with each other.

## Reading a standby

A standby keeps all running transactions in the part of a snapshot that `pg_current_snapshot()` does not print. So a transaction that is open, and older than one that has committed, passes for seen. A keyless copy would then drop its changes.

What it has instead is order. In `ApplyWalRecord`, one process redoes a record and only then counts it as replayed. So a snapshot sees every commit up to the place that was read before it, and at most one record past the place that was read after it.

| who needs what | rule |
|---|---|
| Each piece must see what the stream will never bring. | The survey stays on the primary, and waits for the table's writers. The piece waits until the standby has replayed that far. |
| The stream must have brought all that a piece sees. | It waits for a commit past the replayed place and a page's header. |
| A keyless table's last snapshot, and a full comparison, must know exactly what they see. | The snapshot is taken between two looks that find nothing received and not yet replayed. It is then an exact prefix of the log, so a comparison needs no slot either. |

| for that last one | verdict |
|---|---|
| Ask `pg_xact_status` for each id in the snapshot's range | It answers for a later moment, and an old open transaction makes the range millions long. |
| Read the exported snapshot's file | It needs the right to read the server's files. |
| Pause replay | It needs a superuser, and a crash of capture would leave the standby paused. |
| **Try until replay stands still** | Chosen; the others were only reasoned. After 500 tries the primary is read. We did not measure at which rate of commits that begins. |

A standby can show a commit that the primary, waiting for a synchronous standby, does not show yet. So one sweep never mixes servers.

**The owner's functions.** Nothing can be created on a standby, and [reading as the owner](postgres-copies.md#the-owners-functions) takes a function. A lasting one would be in dumps and outlive capture. But a temporary function is a row of the catalog like any other, so the standby has it while the primary's session lasts, and a role with `pg_read_all_data` can call it.
Each read checks that it is still the same. A race is left if that session dies and another takes its schema and the name between the check and the call. A temporary view cannot be lent so, which leaves `FORCE ROW LEVEL SECURITY` on the primary.

**Wrong guess:** that a table's description is the same on both servers. It holds `cmin`, which the log lacks, so every keyless copy found its table changed.

## Values that an update leaves out, and the next one replaces

On 400,000 documents of 6 kB, at 1,000 updates a second of which 1% were followed by an edit, 37 of 44 reads found the table closed.

| where it is resolved | verdict |
|---|---|
| Stored as "unchanged", and resolved by apply and by scans | Not built. The old value lies in a row group of 16 MB of strings, so apply and every query node would each decode 160 MB a second here. It moves the lookup, and makes it no cheaper. It also touches every scan. |
| The same in the reader of segments | The same cost, and that reader would need the table at an earlier position. |
| Capture looks it up in the mirror, with smaller row groups | With random keys it still reads each overlapping file. |
| A trigger that logs the old value when it is replaced | It costs the application, and in a backlog the edit may be far ahead. |
| Prove by `xmax` that an old row is the one that was replaced | A multixact's number can equal a transaction's. |
| **Read the source at a snapshot that trails the stream** | Chosen. One probe of an index, whatever the size. We had [turned it down](sparing-the-primary.md#values-that-an-update-leaves-out) as a standing snapshot. It is now kept only for a minute after a need, and renewed five times a second. We did not measure what that costs a hot row. |

Two more causes closed the table. The first such update took a resume. And its lookup asked for the keys of all queued updates, of which the source would have served 99%. With all three changes, which we did not measure apart, no read of 42 failed and the mirror was asked three times.

**So the row cache and the holds stay.** No snapshot is old enough after a restart or for a backlog of over 15 s, and the cache is what proves that a row is as the snapshot has it.

## The keys of a large table

A change to a key must know whether a piece has brought it, or the feed would have two inserts or none. Inserts never ask. So a table whose statistics show no update or delete records nothing, and reads its keys from the mirror if one comes after all.

| 8M rows with UUID keys | rows a second | capture's disk | capture's CPU |
|---|---|---|---|
| Plain `COPY` on four connections | 5.6M | | |
| Before | 0.21M | 364 MB | 58 s |
| After | 0.40M | 1 MB | 30 s |

**A table that is updated still takes disk for its keys, and so does any after a crash.** We only reasoned about these:

| way | why not |
|---|---|
| Hashes of the keys | A quarter of the disk, but a collision after a resume loses a row. |
| Let changes wait, and look their keys up in the mirror now and then | The slot would hold log for a fixed share of the copy's time. |
| Ask a trailing snapshot on which page the row lay | No disk at all. But it keeps a snapshot on the primary for the whole copy, probes it for each changed key, and needs the present way after any lag. |

## Many tables

Queries waited until every table had been announced. A table that is not published yet already hides its namesakes, so they now wait only for those that the mirror may have had, and the first hundred others.
A new table was prepared three times and described twice, in a commit of its own. Now one statement does both once, for as many as fit in 100 ms. Surveys share a snapshot, and small tables open together.

**The aim of 20,000 tables in a minute is far from met.** 4,000 took 105 s, of which about 45 passed before the first was copied, while the nodes started and capture learned the database's facts. After that, the rate rose from about 28 tables a second to about 65.
The limit is the one connection that prepares and describes, at 8 ms of the server's time for each table, which the publication's lock makes serial. A minute needs 3 ms, and so SQL that takes many tables at once.

A copied table answered in 0.1 to 0.4 s during the copy. But a node's very first query took 7 s, since its cold thread got a seventh of a core.

## Holds and feeds

A hold still gives its feed's readers `72000`. To give each held change its own position, a batch would have to hold rows from before earlier batches, and masks, apply and the tail all rely on that order. Letting only a reader pass who spans the whole hold would fail one who pages through it.

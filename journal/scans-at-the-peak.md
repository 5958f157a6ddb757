# What a scan pays for change

**Problem.** [At full size](portal-at-full-size.md), analysts' p90 went from 1 or 2 s to 10 once commits came. We blamed masks, pending segments and lost pieces.

## A node's eighth of the peak, in one process

The model has a 37th of the commits, so we recorded the real ones: the benchmark's own generator, written as batches, beside the real apply, for 90 s at 25,000 a second.
They follow `kestrel:1B:7`, whose last 15 minutes are as dense as the full size's. Old line items kept their keys alone, to fit the disk.
One query node replayed that with 13 to 23 s pending, and computed its eighth of 5 analyses a second, each template in turn. It had no tenants, indexes or shapes. The harness patches two classes, and is not kept.

Each row is one run, on 6 cores of a machine at a load of 30 to 60. The same build varied by a fifth, so shares of the profile say more than cores. Every build gave the same 700 answers as the first.

| build | without writes: cores | at the peak: queries, upkeep | masks' share | decoding ahead | pieces, heap's cache at the end |
|---|---|---|---|---|---|
| Before | 0.51 | 0.80, 0.23 | 12% | 13% | 1,650 MB, 440 |
| Pending keys merged, and no mask kept | 0.48 | 0.75, 0.17 | **18%** | 9% | 1,210, 530 |
| A sieve, and masks of the rows asked about | 0.51 | 0.88, 0.16 | 11% | | 1,180, 340 |

**The guess was wrong.** The peak doubles a node's work, to about one core of eight, and masks are an eighth of that. Nothing here collapses.
A month of invoices, 5M rows on this node, takes 8 ns a row without writes and 12 to 13 at the peak. Five minutes of line items take about 12 and 24. So the aim of 8 is missed.

## What does grow with the history

| cause | at full size, computed | now |
|---|---|---|
| A join to shipments by `updated_at` has keys in every file of line items, and opening a file unpacked all its row groups' descriptions. | 1.1M of 2.3 kB on each node, and 15 kB of masks for each of some 56,000 that are read. The heap's cache has 3.8 GB, less the tails. **A description that is evicted takes its pieces along,** so every other scan went cold. | The index stays as it is stored. A row group is unpacked when the conditions on the key allow it. A large table's old files keep no masks. |
| Such a scan meets a cold row group in every fourth file, and looked 16 files ahead. | 1,100 new groups for each run, four at a time: 8 s. Without writes the keys stay the same, so all are cached. | It looks up to 512 files ahead, until a window of cold groups is on its way. |
| It fetched all columns of groups whose rows passed the filter, though nearly all of those are hidden. | | Columns are fetched ahead where rows were lately found. |
| New files were decoded on every node. | Seven eighths of those pieces are never read. | Only in the stripes of the last 16 scans. |

With 44,000 row groups the heap's cache held 211 MB after the quiet phase, and now 66. With a store of 30 ms, that join took 442 ms at the peak and now 144. The changes were not measured one by one.

## Masks

| option | outcome |
|---|---|
| Merge the pending keys of every 4, 16 and 64 batches, and keep masks only for very frequent scans | Built, and dropped. Merging took 5% by itself, nearly all for line items, and each scan found the same rows again: 80 to 110 µs for a whole row group. |
| **Remember the rows asked about, and bring them forward** | Taken. A whole row group of shipments takes 37 µs. Line items gained nothing, since their templates come seconds apart. A mask changes in place, and keeps the last few batches' rows for earlier positions. |
| **One sorted list of each segment's first key words** | Taken, for row groups that start afresh. It says which of a hundred segments to search, and has one entry for a parent's 22 lines. It serves UUIDs, and text keys that differ in their first eight bytes. Neither was timed. |
| Read pending rows from the tail | Only reasoned. Decoding pending segments ahead is 4.5% of this node, and a table without an index has no tail. |

## Shapes

With 16 of the templates and nothing else, each was **common**, and so might cost eight times what it saved. Two shapes of 460 MB lived on 33 and 39 s of upkeep, for 22 answers each that scans gave in 0.3 and 0.6 s. Shapes had 36% of the samples.
The allowance now goes by how often the statement runs. That dropped them, but building them was still a third of the samples. So a seldom statement gets a large shape only if its scans take a quarter of a core, which was not measured again.

## At full size

In the first run with these masks and descriptions, at 5,000 and 10,000 tenants' queries a second, three nodes' profiles had 2.5% in masks of files and about 1% in decoding ahead. One node's heap cache held 1.3 GB and its pieces 5.0 of 6.4, so neither evicted. It had no shapes.

- **The join by `updated_at` still fails.** One run read 3.2 billion rows. Each of about a hundred runs of amended line items spans all old keys, so every node reads the key column of all their sparse row groups. Only apply's key runs could spare that, and query nodes do not read them.
- A list of 100 keys fetched 70 MB, for the same reason. Such a list now fetches only keys ahead, and teaches the warmer nothing else. In the harness that took it from 244 ms of processor time to 179.

## A node that stayed stuck

Started empty under the peak, one node of eight timed out nearly all its tenants for 140 s. The thread that follows the tails had used 3 s where it needs about 30, and the tails held 1.7 GB where the others' held 0.4.
Queries were appending instead. One that does so holds the tail's turn, and after each wait must queue for a core behind all cheaper queries, which then wait for it. So do the threads that trim the tail and adopt versions.
Now another thread appends for such a query, and goes on if that is cancelled. **This is read from one profile and one dump, taken as the node recovered. It was not reproduced.** For a query that already runs at low priority, that thread does too.

## Not settled

The first lookup by key took 0.9 s in the harness, so the 10 s of the full size are unexplained. By arithmetic it opens about 180 files there.
Two fifths of a recent shipment's lookup go to decoding whole columns of row groups that are new, and a third of that is packing them.

The five panels ran on the recording in real time, once for each build, at a load of 35 to 87. Panels 2 to 5 had a p99 of 3 to 9 ms before and 4 to 10 now, and the lookup a median of 2.6 and 3.2.
The parts of the two profiles are in nearly the same proportions, so that is probably the machine. The lookup's p99 was 36 and 39 ms, which looks like one wait for the store: the harness had only 2 GB of disk cache.

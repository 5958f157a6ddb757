# Keeping what is read

## The problem

[At full size](portal-at-full-size.md), tenants of rank under about 450 did not fit the disks, and every node fetched 50 to 85 MB/s without pause. A node kept [its smallest tenants whole](keeping-pages.md).

## The arithmetic

Bytes a row are measured, from every chunk of the model of one tenant in 256. Shares are of the 432 tenants' templates, all weighing the same.

| table | bytes a row | read by | its dearest columns: bytes, and read by | read by under 2% |
|---|---|---|---|---|
| Shipments | 27.0 | 87% | `tracking_code` 6.0, 17%; `updated_at` 5.0, 10%; `booked_at` 4.5, 66% | None |
| Invoices | 29.9 | 44% | `issued_at` 4.5, 19%; `due_at` 4.5, 3%; `total` 3.0, 31% | `updated_at` 5.0; `tax` 2.8 |
| Line items | 12.6, and 8.5 with two columns looked up by `sku` | 22% | `amount` 2.5, 10%; `sku` 2.0, 10%; `weight_kg` 2.0, 2% | `updated_at` 0.2 |

**Both of our guesses were wrong for this portal.** Nearly every byte is in a column that some template reads. And the history is 30 days, which is the commonest window: over half of the templates that read line items go back more than 15 days.

The rest is computed, for eight disks of 20 GB and 10,000 queries a second. Each line adds to the one before. Every query reads its whole window, so the last column is too high: lists stop early, and misses are cached.

| | GB for a node's own tenants | queries that wait: beyond the 100 largest | of those 100 | MB/s a node |
|---|---|---|---|---|
| As it was. The last rank that misses is 403, which fits the run. | 10.6 | 0.31% | 100% | |
| Smaller line items | 10.6 | 0.008% | 100% | 126 |
| A sixteenth for second copies, and a 32nd for links and other indexes | 14.6 | 0 | 19% | 92 |
| By table | 14.6 | 0 | 10% | 72 |
| By column | 14.6 | under 0.001% | 9% | 69 |
| By age | 14.6 | under 0.001% | 9% | 69 |
| The same on six nodes | 14.6 | 0.02% | 30% | |

So the room matters most, then the table. Columns and ages are built all the same, since a year of history or a wide column would turn this round. Ages also keep the newest pages of the very largest tenants, where their lists end.
**What is left is the line items of about twenty tenants, and all of the first five.** They are 80 GB, and no rule fits those. Nodes could keep their stripes of the first five's shipments and invoices, for 2 GB each and 4% of the large tenants' queries. That was not built, since it ties the plan to the grid of spreading.

## The rule

A node counts, for each index, how many passes read each column and how far back. There are eight ages, each twice as long as the one before, in the index's order column. A page weighs its tenant's bytes in that index, divided by the share of passes that keeping it spares.

| question | chosen | instead of, and why (reasoned) |
|---|---|---|
| What an age is worth | The slope of the upper hull of passes spared against the range kept | The share of passes that read it. If all read everything, that keeps the newer half of tenants that then miss anyway. |
| Which pages go by column | Those of 128 kB or more, whose chunks the directory lists | A new layout. Smaller chunks would share the disk's blocks, and small tenants fit whole. |
| What a file says it has | Ranges of bytes | A bit for each chunk, which needs the page's layout in three more places. |
| Stability | Whole doublings, which move only when off by one. The counts are saved with the pages. | Keeping what was missed. A large tenant comes every 90 s, so most visits in a run would be first ones. |

## Second copies

At 16 times their size they would now reach rank 320, and take a third of the room. A sixteenth holds what 76% of a lost node's queries need (computed).
Its heirs used to wait a minute before they fetched more. After a second they now fetch another sixteenth each, beyond their plan, which leaves 0.3% waiting. That is 7 GB, or 10 s of the store. **So the first seconds after a loss are worse than before,** and a hedge to a second owner misses more often.

## Fetching

- **The order.** A node fetches its own buckets in three stages, the lightest first, and second copies last. After the first, 4.9 GB, 1.2 to 2.3% of queries wait, by whether it has learned anything. At 87 MB/s the gate is then 65 to 90 s away (computed).
- **Cold nodes take over together.** The first to finish used to get all tenants, since it alone had a share. This was found by reading.
- **Neighbouring buckets.** A bucket's small tenants have about 15 kB of a new run, and gaps of up to 64 kB are fetched to save a request. So a node fetched most of what is not a large tenant's, about 45% of a run (computed). Eight buckets in a row now have one owner.
- **A list** no longer fetches 4 MB of a large tenant's old pages that it never opens.
- **Ranged reads pass by the SDK.** Its layers had 55% of a request's samples on the model, and the transport 37%.

Nodes now count their fetched bytes by kind. On the model of one in 256, with analysts, two thirds were the tables' files, a quarter pages that were kept, 7% misses and 1% changes.

With a cache of 45% of that model, learning gained nothing: misses were 21 MB/s with it and 18 without, in one run of 40 s each. The model's largest tenant has a third of its bytes, and fits neither way.

### At full size

One run, in which a node kept 17.4 GB. These are MB/s of four nodes over 65 s, at 2,500 and then 5,000 queries a second.

| changes | the tables' files | pages, ahead | pages, missed | directories |
|---|---|---|---|---|
| 10 to 12 | 12 to 14 | 6 to 12 | 22 to 31 | 0 to 3 |

Every node fetched all new runs of the index of tracking codes, about 4 MB/s (computed), though each search waits for its 26 GB of old ones. Such an index is no longer kept ahead. The store's client fell from 10 to 14% of the samples to 4.7%, at 10,000 queries a second.

## A small tenant's scans

On that model, with 14 runs of each parent and 21 of line items, `scan` had 31% of a node's samples. The largest single costs were reading from the kernel's cache (4.3%), the deletes (3.0%), the tail's filter (2.9%) and finding pages in all runs (1.4%).
"Opening scans" had 12%, of which 10 were reading parents' rows. So the number of runs is not what costs.

At 2M rows `scan` has 16%, and only reading from the kernel's cache has over 0.5%. Nothing was gained there.

At full size the deletes' sieves had 5.5% and the tail's filters 3.4%, about 50 and 30 ns for each parent. Their loops had no branches, but were so long that few cache misses overlapped. Each now gathers its words first.
In a loop of its own over 800 MB of sieves, that took a look from 38 to 58 ns down to 22 to 31. Gathering file by file took 14 for large tenants, but 45 for small ones. The tail's was not timed.
Skipping pages with nothing hidden would only flatter a fresh index: after a day of amendments nearly every page has such a row.

For `tenant = 5 OR is_public`, the second statement at a position now finds the public rows, up to 1 MB, and later ones filter those.

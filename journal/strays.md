# Strays: finding children without links

A child's run places each entry under the label that its parent's tenant had then. Slices searched [links](tenant-runs.md) once for each parent and remembered the result.
A scan that keeps no state would search them at every visit: by the design's count 300 parents in 2.3 GB of links, or with UUID keys all 3,500 in every run. So apply now records the exceptions, and a reader trusts the label otherwise.
[The format](../docs/internals/format.md#strays) has the invariant.

The price falls on apply. At the peak it replaces 8,750 parents a second, 740 of them anywhere among 816 million, and deletes 500. It must learn whether each one's tenant changed, and whether a deleted one still has children.

All figures are from `StraysBenchmark`, which steps the real committer over a store with S3's delays. They are medians of five rounds in one run, on three cores of a shared machine at a load of about 60. Differences of CPU below 150 ms are noise.

## Did the tenant change?

`StraysBenchmark updates 816`: 816M parents of two columns in 327 files, and rounds of 10 s with 82,500 updates, 7,400 of them anywhere.

| where the old tenant comes from | a round, ms | its CPU, ms | requests | holds |
|---|---|---|---|---|
| No child index, keys on disk | 270 | 450 | 3 | |
| **The column's chunks on the node's disk, as stored** | **623** | **1,300** | 5 | 1.85 GB of disk |
| A packed array in memory: only its lookups were timed | 22 more | 22 more | 0 | 1.73 GB of heap |
| No child index, and a new committer with an empty disk | 1,662 | 2,530 | 7,519 | |
| The store, a request for each row group, on such a committer | 4,150 | 4,130 | 13,885, for 279 MB | |

The disk won. It costs 0.085 cores, and a third of a second in a round in which the larger child table is applied beside it. The array would save those and take a ninth of the heap, on each standby too.
The keys' disk and its stocking were there already, so standbys take over warm. Stocking the column took 15 s of CPU. Until then a round takes 2.5 s longer, of 10.

These were compared only on paper:

| option | why not |
|---|---|
| Search each replaced parent's links, and never read old rows | 740 pages of links a second with integer keys. With UUIDs it is all links of all runs in each round. |
| A round that also replaces all of a parent's children needs no old tenant | It suits only applications that rewrite every line with its order. The proof below would run for 17 times as many keys, which by its figures costs about as much as the column. |
| Check after the round, and let readers search links for whatever is unchecked | Readers would need the changes since the last check, beside the tail, and every amended parent would cost a request. |
| Have the source say which columns changed | PostgreSQL does so only with `REPLICA IDENTITY FULL`. |

## Does a deleted parent still have children?

`StraysBenchmark deletes`: 1,250 of 1.2M parents go with their 22 lines each. That is a quarter of the peak's round and of the last five minutes' rows, where most deletes fall. The index has one or two runs.

| the child's key | a round without the index, and with: ms | the keeper's search: ms, CPU | requests, MB |
|---|---|---|---|
| Starts with the parent's, integer | 137, 191 | none | |
| The same, UUID | 147, 204 | none | |
| Its own, integer | 140, 182 | 848, 890 | 68, 21 |
| Its own, UUID | 201, 195 | 1,511, 2,520 | 730, 249 |

**If the child's key starts with the parent's, the round proves it** from the keys that it has just read to delete those children. Nothing then reaches the state, so ordinary traffic has no doubts and no strays.
What apply's deletes prove by themselves is too little: they say that some children went, and not that none is left in another file. A foreign key proves nothing either, since a session can switch it off.

Otherwise the parent is doubted, and a duty of its own searches links and then entries. **That is the weak case.** Pages have no bounds on a UUID or text, so it reads all pages of each tenant that has lost a parent, which for a few large tenants is most of the index.
After those runs it came to decode only the join column of a page that has no sought parent. That was not timed, and fetches as much.
It therefore rests twenty times as long as it has searched, up to five minutes, or until a quarter of the doubts' room is taken. A doubted parent that is gone costs readers nothing.
At the full size and 500 deletes a second, such a schema would outrun it, and its runs would not be vouched for. Bounds on the first eight bytes of the join column would mend that. Neither was tried.

## What changed from the design

- **Doubts.** The design has the round add the pair of a parent and its old label. A grandparent's move would then need all its children in the round, and a deleted parent a search of pages. A doubt needs neither, and readers already search links for parents that the tail moves.
- **A ledger in memory.** A run's labels are older than its publication, by minutes in a first build. The committer remembers the departures since, and doubts them again with the run. A run that it cannot account for is written again. So a truncation of the parents, or a new committer in the midst of a burst of deletes, costs a build.
- **No check of links against parents.** It would spare that build, but two text keys may share a code, so it cannot be exact.
- **Bounds.** An index lists 62,500 pairs and doubts as many ancestors. Half full, the runs with most moved parents are labelled anew while they are still vouched for.

A pair may be needless: a task that moves between two projects of one tenant is listed, since its new tenant is not looked up. It goes with its entries.

## Checks

`StraysModelTest` compares every version with plain maps, while duties overtake each other in the midst of their reads. The simulation does so under faults, on random schemas.

Nine rules were each taken out, and random histories ran for 100 s. For seven, a check failed within 14 histories. The other two guard races that no history reached.
Labels that are older than the rows of their run now have a test of their own. Doubts that are dropped and raised again during one search have none.

On `bench portal --model 128`, with a first build of 78M entries and then 25 s of writes, samples twice a second showed no stray and no run that was not vouched for. Nothing larger has run.

## The simulation hardly met them

Its test requires that strays were checked, and passed. But of 200 seeds only one had any, 651 of them, and a later change to apply left that one with none, which failed the test.
Ways to a parent were drawn from all columns of a like type, so hardly any led to a whole key. Preferring keys among those ways still gave none.
Now one request in seven is for a child under the key of a table that has an index, beside the earlier kinds. The same 200 seeds check 2,914 strays, and every promise holds.

# Building an index in one pass

**Problem.** At 20 billion rows the first indexes took 26 minutes on twelve nodes that were 57% idle, and a fifth of tenants' queries failed meanwhile. The links allow 93 s.
[The old build](spread-builds.md) sorted loads of 14M rows at 230 bytes each into over a thousand runs, and merged those through the store.

## Where the old build waited

On one machine, with the harness below. Nobody traced the run at full size, so this explains only part of its idle time.

| | |
|---|---|
| A load went in steps: fetch all, find the parents, sort, upload. | Parents were matched under one lock, a file at a time. Two lanes overlapped the steps only in part, and the link was idle in a third of the two-second samples. |
| The merges took a third of the time. | They moved every byte twice more, and waited for the link with 1 to 2.5 of 4 cores busy for half of that. |
| A node kept four uploads open. | Not measured. The store's nodes at full size had one core each, so this may be why links carried 44 MB/s there. |

## The design

Each thread reads row groups into a batch of about a million rows, sorts it, and packs it as the same pages that a run has. That is how rows are held: 14 bytes each.
A tenant with 4 kB in a batch gets pages of its own, which gather in a chain. A chain leaves once it fills a part, or a sixteenth of one when room is short. At the end the rest is merged by the code that merges stored runs.

| choice | instead of | why |
|---|---|---|
| Hold packed pages | Chains of packed rows for each tenant, as in a prototype (55 to 69 ns a row) | Reasoned. One encoding and one merger, for any schema and for indexes by value too. It costs a second encoding for a little over half of the rows. |
| Early parts hold one tenant, and the last parts end at those tenants | Layers of parts that overlap | Reasoned. Parts stay in the order of their labels, so readers and buckets need nothing new. |
| The committer counts the standbys by a roll call, and gives each a stretch of time | Nodes claim small pieces until they are full | Reasoned. Claims balance themselves, but every run would span all time, and a window could skip none. |
| A slow node's share is withdrawn, and divided among the idle | It is told to stop, and writes what it has | By arithmetic both end at about 1.4 times the usual, and this needs no new message. |
| A share finds all its parents first, in a sorted array of codes | A search for each batch | With random keys a batch's parents lie everywhere, so only a whole share repays reading them. The array is also the links, in order. |
| Merges unpack every page | Copying large tenants' pages | A page's codes belong to its run's dictionaries. |

**Labels must be right, now that [strays](strays.md) rely on them.** Two strings can share a code, so a second word is compared: the first half of a UUID, which with the code determines it, or a keyed hash of other strings.
Parents that do not lie near their children are looked up through the key runs. Before, a late child of an old parent with a UUID lay under no tenant.

## What each change gained

Line items of the history below, in ns of CPU a row.

| | ns |
|---|---|
| The old build | 2,480 |
| One pass, as first written | 1,180 |
| Five changes together, which were not timed apart | 820 |

By the profile, of those five: looking up a row group's strings in bulk, so that the misses overlap, went from 18% to 8% of a smaller whole. Not counting short coded strings' bytes saved 7%, and translating known codes in one pass 3%.
Ending the count of stretches early saved little. Sorting a whole column at a time, in place of gathering each page, gained nothing for children, whose rows move in stretches; parents went from 2,080 to 1,670 with all five.

## Wrong guesses

- **That a page could decide whether its strings get codes.** It wants a quarter of them to be known or repeated, which a page of 600 rows never shows for 10,000 even values. A whole batch now decides. This was seen by reading, before any run.
- **That every rebuild should be divided among the nodes.** A merge that reads its files then gave several runs, which were due to be merged again. Only uncovered files and runs of earlier formats are divided now.
- **That the committer should take a share like any node.** It has room for a fifth of one, and the rest was divided among all, into a dozen small runs each time. A rest now stays whole unless nodes are idle, and three standbys get no help.
- **That `Thread.yield` only lets other virtual threads run.** On a job's own thread it yields to other processes, and a build on shared cores crawled.

## What it costs

Each figure is one run on four virtual cores of a shared machine, whose load was 50 to 250. A throw-away harness ran a committer and one standby over `kestrel:150M:7`, with S3's median delays and a link of 150 MB/s each way.
The old run came after compaction had merged the history's 203 files of line items into 52, and the new ones before.

| first build | old | new | new, with 1 GB of heap for 8 |
|---|---|---|---|
| 135M line items | 116 s; covered after 76 | **42 s** | 132 s, on the one core that other work left it |
| CPU a row | 2,480 ns | **820** | 970 |
| Bytes in and out, a row | 35 and 35 | 17 and 13 | 18 and 13 |
| Own cores busy, of four | 2.9 | 2.6 | 1.0 |
| Stored bytes: a line item with its links; a shipment; an invoice | 17.1; 30.1; 29.7 | **13.1**; 28.3; 31.6 | 13.2 |
| CPU for each of 6M shipments | 3,760 ns, cold | 4,400 cold, 1,670 warm | |

The new build is no less idle here, since it now waits for the link: reading ran at 120 to 140 MB/s, and the last pages leave while nothing is read. The roll call and labelling took about 7 s.
With 1 GB, at most 640 MB were live, and there were seven full collections of up to 0.3 s. A build by value at that heap was stopped after 30 s, so it has no figure.

By arithmetic, 18 billion line items and 2 billion parents then need 205 s of 88 cores, which is twice the limit. That has not been run.

| `TenantRunsBenchmark 8 1 20 80 33`, for a line | old | new |
|---|---|---|
| CPU in traffic with runs, less that without | 3,730 ns | 2,110 |
| Bytes written to runs | 71 | 37 |
| Runs: mean, most | 2.7, 4 | 2.8, 4 |

The machine fell behind the peak's rate in both, and the difference includes the compaction that the longer phase brings. At 550,000 lines a second, the new figures are 1.2 cores and 20 MB/s.
With `-Dkeys=UUID` and 15M lines, a first build took 1,780 ns a line for lines and orders together, from a cold start and beside other work, against 1,360 for 20M with integers. A line took 14.2 bytes, and none lay under no tenant.

## Fewer runs

At full size a tenant meets 23 runs of line items and 14 of each other table. All but two or three are the first build's shares, so no rule for merging new runs changes that.

| option | price |
|---|---|
| Merge the parents' shares at once, and not after a day | Apply writes 46 GB again, and query nodes fetch it again. |
| Give each parent table half of the nodes | Nothing if two are built together. One alone takes twice as long, and a window skips less. |
| Merge the line items' shares | No node has room to build such a run again, which the purge needs. |

None was built. In a replay of recorded statements over that many runs, finding and opening pages was 15% of the scans and 5% of a node. Halving the parents' runs would save under 2%.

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

## What it costs

Measured below.

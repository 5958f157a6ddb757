# Which pages a query node keeps

## The problem

At the full size, loading tenants never finished: 144 GB had to fit six disks of 21, each tenant took its own requests, and what was loaded did not outlive a restart.
A node that started or stopped also had to list tenants for its peers, and have them loaded.

## The choice

Runs by tenant are sorted by a hash, so a node owns ranges of them, and fetches those ahead in a few large requests. It keeps them as they are, in one sparse file for each part.
Nothing is done for any one tenant, and nothing is handed over.

### Smallest first

Tenants visit about equally often, so a byte spent on a small one spares more misses. These figures are from the design's model of one of eight owners, and are computed.

| the cache holds | policy | queries that wait for the store | over 100 ms |
|---|---|---|---|
| Half | The last used, by column | 37% | 5.0% |
| Half | The last used, whole tenants | 31% | 2.3% |
| Half | **The smallest** | 0.94% | 0.55% |
| An eighth | The last used, by column | 83% | 19% |
| An eighth | The smallest | 16% | 3.3% |

Sizes come from the directories of the node's own buckets, so the plan needs no record of queries, and is the same after a restart. A large tenant that is busy
still gains: its misses go through the ordinary disk cache, which has the last quarter of the disk and keeps what is used.

The tenants that a node was the second owner of counted as 16 times their size, which was a guess, and too few.
[Keeping what is read](keeping-what-is-read.md) has replaced that, and ranks by table, column and age as well.

### Even shares

By rendezvous hashing of 1,024 buckets, eight nodes would get 128 each with a standard deviation of 10.6, and the busiest sets the limit for all. The test of even shares allows 5%.

| way | shares | a failed node's tenants, over seven heirs (714 each would be even) |
|---|---|---|
| Hashing each tenant, as before | Within 5% | Over 600 each. But every node would need nearly every page. |
| 16,384 buckets | A deviation of 2%, computed | Not tried. A bucket of a new run would be 3 kB, so each node would fetch all of it. |
| 1,024 buckets, with a bound on first owners | 128 each | 499 to 954 |
| **And a bound on each node's second owners** | 128 each | Over 600 each |

The bounds are over all nodes that a node has ever met, so a failure moves only the failed node's buckets. A new node moves under a sixteenth of the others' as well.
A tenant that is a number in one table and text in another used to have one owner. It now has two, since the two lie in different buckets.

### Files

| question | chosen | why not the other |
|---|---|---|
| Reading | Positional reads. | With `mmap`, stopping the threads for a collection took 9 to 12 ms in the prototype while any of them faulted, against 0.2. |
| Knowing a file after a restart | By a hash of the part's bytes, which its directory has. | The disk cache's blocks go by the newest entries of the logs, and so are lost after `tables.retention`. A run's pages are good for days. |
| A crash | Nothing is synced for safety. Every chunk has a checksum, and one that fails is fetched again. | |
| Dropping some pages | The rest are copied to a new file. | Java cannot punch holes, and it is rare: pages that are no longer wanted stay until their room is. |
| When to look at the plan again | Every 5 s, and at once when a node comes or goes. | The loader of slices waited 30 s, since loading cost cores. Fetching does not. |

## What is not done

- A version is served at most 20 s after it is found, or a sixth of `tables.retention`. Of a merged run that takes longer to fetch, the largest tenants miss until it is there. The design would use the old runs meanwhile, but strays hold only for a version's own runs.
- The table of a column's strings is never emptied. Once it is full, new runs keep tables of their own, and grouping across them costs more until the node restarts.

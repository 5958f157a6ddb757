# Twenty billion rows

**Question.** Does the main job hold at Kestrel's real size, alone and beside queries over all history? [Performance](figures-before-0.5.0.md#at-full-size) has the last runs. This page has all of them, and what each bottleneck was.

Every node had its own virtual AMD EPYC machine: three source, four query and two apply nodes and the load generator with 8 cores and 32 GB, and store nodes with 2 cores. All had 24 GB of disk.
Their traffic goes through tunnels that use their cores. A round trip takes 2 ms, and a machine receives 270 to 450 MB/s, depending on its host's load. Processors differed by a factor of 1.6. Each figure is one run, and times are in ms unless they say otherwise.

## A tenth

`kestrel:2B:7` on twelve store nodes. [The runs before indexes and shapes](lived-in-history.md) are the comparison. The first five rows are from another set of machines.

| commit, and queries beside | commits/s | commit p99 | dashboards: p50, p99 | H1, H2, H3: p99 | H4: p99 | H5 | answers checked |
|---|---|---|---|---|---|---|---|
| `fff5c776`, all five, 90 s | 25,000 | 559 | 39, 5,780 | 2,492; 61% and 6% timed out | timed out | over 120 s | no |
| `0478be42`, none, 60 s | 19,000 of 25,000 | 30 s | 7.2, 118 | | | | no |
| `79a467c8`, 14,000 analysts on one node | 20,000 of 25,000 | | collapsed | | | | no |
| `111084ef`, none, 300 s | 15,000 of 25,000 | 136 s | 9.5, 60 | | | | 600, right |
| `111084ef`, H1 to H3, 120 s | 12,000 | 290 | 10.7, 76 | 202, 219, 162 | | | 960, right |
| `a61f55d1`, all but H4, 60 s | 12,000 | 116 | 9.8, 1,991 | 3,050; a third timed out; 1,421 | | 36 s | no |
| `bee8e35a`, the same | 12,000 | 141 | 59, 350 | 423, 611, 409 | | 10 s | right |
| `aa22c5a9`, all five, disturbed by a profiler | 12,000 | 274 | 98, 2,096 | 1,547, 1,637, 1,154 | 1,061 | 16 s | no |

## The full size

`kestrel:20B:7` is 19.6 billion live rows and 553M deleted ones, in 7,889 files of 299 GB. Ten machines wrote it in 8 minutes. They wrote to 45 store nodes, which had room for two copies only,
so until the end of the first run the store was changed to keep two. It then grew to 58 nodes and three copies, in about five minutes.

| commit, and queries beside | commits/s | commit p99 | dashboards: p50, p99 | H1, H2, H3: p99 | H4: p99 | H5 | answers checked |
|---|---|---|---|---|---|---|---|
| `812a600e`, all five, after 7 minutes of training | 19,128 of 25,000 | 70 s | 35, 202 | 668, 1,562, 837 | all timed out | over 120 s; 106 s without traffic | 992, right |
| `4240c68c`, all five, ended after 100 s | 20,000 | | | | no answer | | no |
| `4649c338`, all five, 90 s, with an index still being built after 6 minutes | 25,000 | 61 | 16, 522 | 714, 2,116, 1,042 | 82% timed out | none ended | no |
| `b355d517`, none, **100M rows**, 240 s | 23,987 of 25,000 | 9,691 | 5.3, 16.1 | | | | 600, right |
| `07513adc`, none, after 90 s of training | 25,000 | 313 | 5.4, 20.3 | | | | 600, right |
| `07513adc`, all five, after 8 minutes | 25,000 | 243 | 8.1, 35.7 | 209, 369, 264 | 37 | 127 and 131 s | 1,082, right |

The last two had a disk cache of 21 GB, where the default would be 16, and `tables.retention = 3m`. H4 first kept up in the last, with three changes at once, so we do not know that it would with the default.
Its shares of H5 fetched 159 MB each, and a full share's two columns are about 163. In the first of the two, most of the slow commits came in two stalls of five seconds, which were not traced.

## The bottlenecks, in the order met

| bottleneck | how we knew | what was done | what lost |
|---|---|---|---|
| Store nodes relayed most bytes | A node sent 73 MB/s and received 44 with its cores nearly full. | Replies name the holders, and later ranges go there. It then sent 173 MB/s with 40% of its cores. | Redirects, which the S3 SDK does not follow. Reasoned. |
| A sweep's masks | By reading: a request for the keys of each row group that a pending change can touch. Looking through all pending segments for each group was 15% of a scan. | Keys come with the stretch, which lists its rewrites once. | |
| A scan's garbage | 4 GB/s in the node's heap, and a pause of 20 to 60 ms four times a second. | Shares run in a child process. | Pooled buffers through the S3 client and the decoders. Reasoned. ZGC with its defaults, on two nodes: one stopped following the log within a minute, with a fifth of its time in the first touch of memory. |
| The query node's link | With the pauses gone, every panel still had a p50 of 100 ms while H5 ran, and 7 between two. | Few large requests at a time, for the whole node. See below. | Adapting that number to the requests' times: S3's delays vary far more than the few ms that matter. Reasoned. |
| Sorting an index | Comparing strings was 42% of a build. | Keys are dealt by their leading bytes. | |
| Merging an index | Runs were merged at least three times, on two threads. At full size 257 were left after seven minutes. | A first build merges once, 32 at a time, on all threads, and leaves 10 to 13 runs. Both indexes then took 6.3 minutes, and 9 to 10 on a slower machine. | Larger first runs, kept compressed in memory, cost a third pass of processor time. Jobs for the standby would about halve the time. Both reasoned. |
| Scans that could only time out | While H2's index and H4's shape were built, their plain scans kept the query nodes at 99%, and one had a full collection. | They wait, for longer than an impatient client does. H4's build went from about 7 minutes to 5.3. | A smaller heavy lane: one scan takes all its threads too. Reasoned. |
| A customer with millions of shipments | By arithmetic: one H3 in 700 passes the 500,000 entries at which a lookup gave up. | Entries are gathered a bundle at a time, up to 15M. | |
| Files of scattered updates | By arithmetic: an old key lies in the range of about 110 files, each in another row group. | After a few misses a file's whole key column is fetched. | Apply's key runs, which cover only the largest files. Reasoned. |
| Apply's last requests | Keys of files that the standby had compacted were read a row group at a time. | They are fetched before the files are adopted. | |
| H4's old rows | Its upkeep never caught up: first for the store, with a disk cache of 12 GB of which history had 3, and then for decoding. | The cache takes two thirds of a machine's disk, half of it for history. Its columns are fetched ahead, and scattered keys stay decoded. | |

### The link decides H5

H5's two columns are 90 GB, so in 60 s each of four query nodes would have to receive 375 MB/s. Beside it, without traffic, one client timed lookups by key:

| large requests open on each node | MB/s that it received | lookup: p50, p99 |
|---|---|---|
| 4 | 175 | 3.6, 12 |
| 5, the default | 200 | 4.1, 15 |
| 7, while an index and a shape were built too | 230 to 280 | 30, 142 |

These machines cannot meet H5's target at any setting, so the default favours the dashboards. Machines with faster links, or more query nodes, were not tried.

## Wrong guesses, and what was not run

- We blamed the collector for all that the dashboards lost beside H5. Moving the scan out of the heap left their median worse, since the scan then filled the link.
- A profiler wrote to the child's standard output, and the node took that for the length of a reply and allocated a gigabyte. Lengths are now bounded.
- Ten writers overwhelmed twelve store nodes, whose voters lost their leader, and `history write` gave up. It now tries again.
- No machine was killed at full size, and no rate below the peak was measured there.
- Random keys were not run at a tenth. A lived-in history needs ascending keys, for the source's computed rows and for the layout of its files.

## On one machine, against 0.2.0

`bench --start-rows 20M --warm-up 60s --duration 45s` on a 32-core machine that ran nothing else, in this order. [Performance](figures-before-0.5.0.md#the-main-job) has the ranges.

| commit | commit p99 | dashboard p50, p99 | panel 5's p99 | query cores | source cores | seconds that its CPUs waited for the host |
|---|---|---|---|---|---|---|
| `c0b049a` | **482** | 30.7, 117 | 134 | 5.3 | 9.7 | 229 |
| `9ff20988` | 44 | 2.4, 47 | 63 | 3.0 | 7.7 | 101 |
| `c0b049a` | 81 | 28.2, 67 | 78 | 4.4 | 9.9 | 40 |
| `9ff20988` | 45 | 2.5, 47 | 64 | 3.2 | 7.7 | 6 |
| `c0b049a` | 51 | 27.6, 66 | 75 | 4.3 | 9.6 | 8 |
| `9ff20988` | 45 | 2.5, 44 | 63 | 3.1 | 7.6 | 6 |

The other four panels had p99s of 20 to 34 ms. We had expected the store's request to be nearly all of the p99. It was nearly all of the median.

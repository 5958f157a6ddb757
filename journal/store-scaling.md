# Scaling the store

On two-core virtual machines; the conditions are in [the store's page](../docs/internals/store.md#figures). The two series ran on different machines, with
more clients in the second, so each shows a shape and their ratio shows nothing. In the second, a sixteenth client ran 10 s out of step up to 24 nodes, and is left out.

| nodes | 3 | 6 | 12 | 24 | 100 (mostly one core) |
|---|---|---|---|---|---|
| 0.1.0: puts, gets, MB/s | 77, 426 | 120, 390 | 197, 681 | 315, 1,204 | 555, 1,624 |
| `eb92161`: puts, gets | 139, 618 | 199, 617 | 341, 1,067 | 512, 1,723 | 1,276, 2,813 |

The bottlenecks, in the order met:

1. Too few client machines.
2. [Cancelled quorum rounds](quorum-reads.md), which made 24 nodes slower than 12.
3. Relaying. From 6 nodes on, a read usually crosses two links. Redirecting the client to a holder would halve that traffic, but S3 clients do not all
   follow redirects. Not built.
4. Puts grow less than linearly. Three copies cross the network in place of two, and every node gets an equal share, so the slowest sets the pace.

## Why puts timed out at 100 nodes

One put in eight had timed out. We ran 160 writers of 4 MiB objects three times for 20 s on the same hundred machines, starting 25 s after the nodes.

| build | MB/s in the three runs | retries, in about 2,500, 5,000 and 6,000 puts |
|---|---|---|
| 0.1.0's store | 430, 910, 1,280 | 453, 83, 35 |
| Progress reports for every piece of an upload | 370, 870, and out of step | 230, 115, 65; the slowest puts took 30 s |
| Reports for each MiB (`f874219`), a longer wait for the third copy, and no polling of a slow leader | 500, 1,000, 1,290 | 170 on ten of the 16 clients, 130, 111 |
| The same, and the leader names swamped nodes (`eb92161`) | 540, 1,030, 1,280 | 168, 46, 20 |

So most of the old figure was a cold start. A hundred nodes each see too few requests to get compiled, and shake hands with each other for the first time.
Three things then fed on themselves.

- **Slow looked like dead.** Socket buffers swallow a whole object, so a sender hears nothing until the end. After 0.7 s it started a fourth copy, and after 2 s the
  client sent everything again. A node now answers `102 Processing` as bytes arrive. Reporting every piece was a mistake: a node that only trickled kept its clients.
- **Nobody knew who was slow.** With reports alone the warm runs got worse. Three of the machines stayed at 100% of their core, and now looked well. A sender
  meets a given node about once in ten seconds, so what it learns is always stale. Each node now tells the leader its uploads in progress, and is told who has
  over three times the median. We did not let a node refuse uploads, since by then the bytes have been sent.
- **A slow leader was asked who leads,** by every waiting node, up to 20 times a second. They now ask only the other voters. Its share of the gain was not measured apart.

The tail did not improve: warm, the slowest put took 5 to 6 s, against 3 s before, because a slow upload is now finished and not begun again.

Two wrong guesses. Forcing early compilation of the ciphers and hashes saved 0.1 s of CPU in a small test, and was dropped. And for two runs we blamed the
leader for a halved rate, when the launcher had just begun to give `store bench` only the quick compiler, which has no AES or SHA instructions.

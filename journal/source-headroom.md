# Headroom for the source

In [the portal's run at full size](where-the-time-goes.md), three source nodes of 8 cores took 13,000 to 20,000 of the 25,000 commits a second, and the leader used 4.4 to 5.1 cores. [An earlier run](source-at-full-size.md) on faster machines had held the rate with 4.
**We found two causes that fit, on one machine, and removed one. The headroom is not shown.** The next run's table will give the leader's busy and stolen time and its link.

| | at full size | on Zen 5, earlier | here, on 4 cores of a shared Xeon |
|---|---|---|---|
| The leader's time for a commit | 255 to 340 µs | 160 µs | 205 µs |

## A leader that is behind keeps capture

We gave the leader 4 cores, TLS and a backlog of commits. It took 16,000 and 18,300 a second in two spells of 15 s, and **16% of its samples were capture's**, which a follower should have been doing.
A leader hands capture over only once that lags by under 1.5 s, and takes it back when a follower lags by 5 s, even if the store is the cause. So it sheds the work only when it does not need to. Staleness at full size had a p99 of 3 to 15 s, so its leader was probably capturing.

We tried letting a leader that publishes, but stays behind for 5 s, hand over too (`c8760881`). Its deputy was dismissed for falling 5 s further behind, or for publishing nothing for 5 s. **That did not work, and was taken out again.**

| offered 25,000 | commits a second | what happened |
|---|---|---|
| The leader on 4 cores, and all else on 4 | 13,200 and 13,000, on a busier machine and with twice the writers | Each follower was appointed in turn, and dismissed after 4.5 s, probably for publishing nothing. They were short of cores too. |
| The leader on 2 cores, and all else on 6 | 6,400 and 7,000 | No follower was appointed. We did not find out why; an offer waits only a second for its answer. |

The way to try next is to appoint a follower before the leader is busy, and to dismiss it only if the leader could do better.

## The writers capped the rate

They had 1,250 connections, which carry 25,000 commits a second only while each takes 50 ms. The rates of that run are those of commits of 62 to 96 ms, which the gate allows. They now have 2,500, and the source accepts 4,000.
This helps only if commits were slow while cores were free, as with slow syncs, and its gain is not measured. All 2,500 logged in and none failed in the two runs above. The writers themselves took 70 µs a commit, or under 2 cores at the peak.

## What is left

The rest of the leader's profile is flat: connections 39%, of which sockets and TLS are 9 and an amendment's reads 5; RocksDB's flushes and compaction 10%; applying 9%; compressing the log 4%; and the compiler 10%, a minute after the start.
Without capture and the compiler that is 150 µs here. If the full size's cores are as much slower as they seemed, 25,000 commits need 5.5 to 7 of the leader's 8, beside its tunnels, so a machine whose host steals cores will still miss.
This kernel cannot delay packets, so round trips of 3 ms were not tried.

# Reads are confirmed by our own quorum round

Every protocol in the mirror trusts a 404, and capture's heartbeat claims that the source is idle. Both need proof that the leader
still leads.

## Options

| option | result |
|---|---|
| Ratis's default read | Asks nobody. A deposed leader answers. |
| Ratis's `LINEARIZABLE` read, with the lease off | We had assumed that this was enough. In 3.3.0, `ReadIndexHeartbeats.addAppendEntriesListener` returns at once when the commit index is one that was confirmed before. A cut-off leader commits nothing, so it would answer until it timed out. Found by reading the source. |
| An empty entry for each read | Right, but costs a sync on a majority. Not built. |
| **Ask a majority for its term** | Chosen. No disk and no clock. A request waits for a round that starts after it, and members that are not yet admitted do not count. |

## Sharing the calls

At Kestrel's peak the store answers 800 lookups a second. With one call to the leader each (`cb79026`), gRPC's threads used 1.7 of the
store's 3.3 cores. Every request has an injected delay to sit out, so a lookup now waits for company until 10 ms before its reply is due
(`acd259d`): gRPC fell to 0.5 cores, and the store to 2.2. Both were single runs on a busy, shared machine, and both still had the bug
below. With no injected delay, lookups share a call only when three are already out.

## The bug that only 24 machines showed

On 24 nodes the store answered 650 lookups a second, with a median of 450 ms. We blamed cold TLS handshakes, and then the packet rate of
the test network. A flight recording of the leader showed hundreds of "No majority confirms term 2" and "Context was cancelled". gRPC ties a
call to the call being served when it starts. A round is started while serving one query, or from the last round's reply, so it was cancelled
when that query finished, and everyone who shared it retried. With three nodes the retries had hidden it as a longer tail.

Starting rounds in the root context (`a1e0641`) gave 5,500 lookups a second with a median of 20 ms, and gets went from about 240 to 1,204 MB/s.
`queriesThatShareQuorumChecksDoNotCancelEachOther` guards it.

## Elections

The timeout is 500 to 750 ms, and Ratis notices silence after one to two of them. After a killed leader the slowest lookups took 1.0 and 1.5 s.
In the same runs, at a load average of 55 on 32 cores, there was no election that we had not caused. Three of Ratis's defaults had to go: a deposed
leader sits out for 10 s even if it has the only complete log, a leader retries a returning follower only every 5 s, and a process that was
paused for a minute shuts itself down.

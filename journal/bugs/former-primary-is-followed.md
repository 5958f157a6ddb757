# The mirror followed a former primary, under "Healthy"

**Found by** a tester (a model) who tried the operator's tools on the real system. 0.3.0 had it too.

**How it showed.**
- With `a,b` in the URL, `a` came back after a failover. At its next resume capture copied everything from `a`, and commits that `b` kept and the mirror had served vanished.
- With an address that moved to `b` while `a` still ran, capture stayed on `a`. Its own ticks there passed for freshness.
- A table's copy could go to `a` while the stream was on `b`, and a standby that was promoted went on decoding stretches for the mirror. Tests showed both.

**Cause.** The driver chose the server anew for each connection, as the first host that takes writes. Any other history passed for a restore, and nothing asked where the address led once the stream was open.

**Fix.**
- `Primaries` asks all hosts at each resume, and takes the one primary that the mirror has not left. With none or several, capture stops and says why. `verify`, `install` and `uninstall` choose through it too.
- `Lineage`, in the bookmark, has the last commit published from each timeline that was left. A server on such a timeline is a former primary if its log reaches that commit and its slot has not passed it. A backup lacks the slot or the commit.
- `Database.on` ties the connections of the stream, copies, lanes, the audit and `verify` to that server's timeline and start time. `Lanes` checks a standby's timeline for each stretch.
- `PrimaryWatch` opens a new connection to each host every second, and asks for a resume if another server may be the primary.

**Not taken.** "The higher timeline wins" would follow a standby that was promoted for a trial, and refuse a restore.

**Tests.** `LanesTest`, and four cases in `HistoryTest`. The one that restores to a lower timeline guards against a false alarm.

**Costs.**
- One short connection a second to each host, and one more statement on each connection.
- Capture stops while two hosts take writes and the mirror has left neither. The guard's bound on the log runs meanwhile.
- A host that hangs delays a resume by 1 s, or by `connect_timeout` when the timeline changes.
- A copy of a former primary's disk looks like that primary once its log reaches the commit at which the mirror left. Its slot must then be dropped by hand.
- The bookmark has a new field.

**Open.** A former primary passes for a restore if it is the only primary that answers, and either has lost the slot or was left under 0.3.0 or for a server with the same timeline number.
Without the slot it is what a base backup of that server is, which must be followed; only an operator's word could tell them apart. `HistoryTest.norIsOneThatHasLostTheSlot` is marked as a known bug.

**Tried to break it.** On PostgreSQL 15 and 18 with two hosts in the URL: a restart, a crash, a crash while the standby hung, a switchover and back, a restore of a backup from the first timeline, its restart, and a recovery that reused a timeline's number.
The mirror matched the source after each. Only the restores and the first switchover on 15, which has no slot on the standby, caused a new copy. Beside the hanging standby, capture once took 18 s to go on. `pg_upgrade` was not tried.

# The mirror followed a former primary, under "Healthy"

**Found by** a tester (a model) who tried the operator's tools on the real system. 0.3.0 had it too.

**How it showed.**
- With `a,b` in the URL, `a` came back after a failover. At its next resume capture copied everything from `a`, and commits that `b` kept and the mirror had served vanished.
- With an address that moved to `b` while `a` still ran, capture stayed on `a`. Its own ticks there passed for freshness.
- A table's copy could go to `a` while the stream was on `b`, and a standby that was promoted went on decoding stretches for the mirror. Tests showed both.

**Cause.** The driver chose the server anew for each connection, as the first host that takes writes. Any other history passed for a restore, and nothing asked where the address led once the stream was open.

**Fix.**
- `Primaries` asks all hosts at each resume, and takes the one primary that the mirror has not left. With none or several, capture stops and says why. `verify`, `install` and `uninstall` choose through it too.
- `Lineage`, in the bookmark, has the last commit published from each history that was left. A server on such a timeline is a former primary if its log reaches that commit, with or without the slot. So is one on a lower timeline that is not listed.
- Capture leaves a `Trace` in the database at each resume. Its history tells apart two servers whose timelines have one number, and its position tells `status` and `LogWatch` which host to ask.
- Nothing tells a former primary from its backup with a log as long. Capture notes its refusal in the trace, and `postgres install` overrules that one refusal.
- `Database.on` ties the connections of the stream, copies, lanes, the audit and `verify` to that server's timeline and start time. `Lanes` checks a standby's timeline for each stretch.
- `PrimaryWatch` opens a new connection to each host every second, and asks for a resume if another server may be the primary.

**Not taken.** "The higher timeline wins" would follow a standby that was promoted for a trial, and refuse a restore.

**Tests.** `LanesTest`, and four cases in `HistoryTest`. The one that restores to a lower timeline guards against a false alarm.

**Costs.**
- One short connection a second to each host, and one more statement on each connection.
- Capture stops while two hosts take writes and the mirror has left neither. The guard's bound on the log runs meanwhile.
- A host that hangs delays a resume by 1 s, or by `connect_timeout` when the timeline changes.
- A backup of a former primary looks like that primary once its log reaches the commit at which the mirror left. It then takes `postgres install`.
- The bookmark has a new field.

**A first fix that fell short** knew a former primary by its slot, so one that had lost the slot passed for a restore. `HistoryTest.norIsOneThatHasLostTheSlot` shows that.

A standby that was promoted for a trial was [another bug](trial-promotion-is-followed.md).

**Tried to break it,** before the trace was added. On PostgreSQL 15 and 18 with two hosts in the URL: a restart, a crash, a crash while the standby hung, a switchover and back, a restore of a backup from the first timeline, its restart, and a recovery that reused a timeline's number.
The mirror matched the source after each. Only the restores and the first switchover on 15, which has no slot on the standby, caused a new copy. Beside the hanging standby, capture once took 18 s to go on. `pg_upgrade` was not tried.

**Tried to break it,** with the trace. On 15 and 18 with two hosts, a former primary without its slot was passed over beside the present one, and refused alone, and the mirror kept its rows.
On 15: crashes, base backups with and without a promotion, one from before the installation, and a dump restored twice. A second restore of one base backup, and the server that a restore had replaced, waited for `postgres install`, and were then followed. No crash caused a copy.
`HistoryTest` is as strict as before. It calls `Trace.overrule` itself, so only these runs covered the command.

# The source's roles, privileges and policies

**Problem.** A grant by name opened every tenant's rows of a table with row security, and each swap of a table by dbt ended the grants on it. Both were seen on a real cluster.
The mirror had to learn who may read what, with two demands that pull apart: a revocation must reach old positions, and rows that commit with a stricter rule must never be read under the older one.

## How the record travels

| option | verdict |
|---|---|
| Each event trigger writes the new state to the log. | `GRANT` names no object, roles fire no trigger, and overlapping transactions see stale catalogs. It needs a poll besides, and a rule for which of the two is newer. |
| A poll writes to the log, as for other facts, and triggers close the tables that they touch until it has. | Two states for readers to know, and a backlog in the log delays each revocation by its length. |
| Objects of their own in the store. | Independent of capture's lag, but it needs its own fencing, cleanup and rule for restores. |
| A look at the catalog before each batch. | Covers roles too, but reads whole catalogs four times a second. |
| **Looks are handed to the decoder in process. A notice only makes its commit wait for a look that sees it.** | Chosen. One source of truth, fenced by the metalog, and ahead of any backlog. One look covers every transaction before it, so a migration of many grants costs few. |

A change of roles alone takes a poll. At first nothing arrived while capture published nothing. These ways to mend that were weighed, and only the last was built:

| option | verdict |
|---|---|
| Let ticks through while capture waits for apply. | They queue behind the rows in the log, and a new copy has no position to give them. |
| Put the record into heartbeats of the metalog. | Fenced for free. But capture's thread sends those, and it may be the one that waits. Each would have to repeat the record. |
| **A look that is unpublished for 1.5 s is posted as an object.** | Chosen. Looks are numbered by the log's end, so a stale writer loses without fencing. Nodes list the objects only while `live` stands still. |

A read of `applied` and a later statement of a `REPEATABLE READ` block went by whatever `live` the node had, which is old after a pause. Each now takes a round for `live` first, unless it is the owner's or the source has no roles.

`NOLOGIN` could not simply lock a user out, since a user may be named after a group. So it counts only for a role that some look has found with `LOGIN`.

Old positions have tables that the source has dropped, and `applied` would lose each swapped model for one round of apply. So a dropped table keeps its last entry. A `REVOKE` and a `DROP`
between two looks would leave a rule that is too wide, so any DDL that can narrow access ends all such entries.

## While capture is silent

**Problem.** With capture down, a revoked role read on without a bound. But reads are meant to lag under faults, not to fail. No option but the last was built.

| option | why not |
|---|---|
| Serve by what is known | The revoked user sees only rows that were once open to it, but for as long as the outage lasts, and the source's administrator is not told. |
| Query nodes ask the source | They would need its credentials and a way to it, and the rule for an unreachable source would still be needed. |
| Serve while the source is down too, since nobody can revoke then | Nothing tells a source that is down from one that only capture cannot reach. |
| Refuse after a few seconds | Each restart or failover of capture or PostgreSQL would fail every portal. |
| Refuse all but the owner | A grant made here does not depend on the source. |
| **After a minute, refuse what goes by the source's privileges** | Chosen. It is twice the healthy bound on lag, and what a node that is cut off from the store gets. |

Data may still lag without a bound; only permissions expire. The price is that a portal on `--as-source` is down during a long outage of the source, capture or the store, and during the new copy after a restore.
The time is a setting of its own, so that choosing otherwise does not also lengthen `query.access_timeout`.

A node counts by its own steady clock from the last new position of `live` or the last new bulletin. Capture renews an unchanged look every 5 s while it publishes nothing, so waiting for apply or copying after a lost slot closes nothing.
Other machines' clocks only date a sign between two of the node's own checks. So a node that starts during an outage does not get a fresh minute, and a wrong clock costs at most that minute, once.

## Users that are not `--as-source`

They need no privilege at the source on an ordinary table, since existing users have none. On a restricted one they need the role's `SELECT` too: a policy `TO PUBLIC` often counts on it.
A user without a role is refused column privileges as well as row security. Otherwise dropping a role would widen what its user reads. For the same reason a table stays restricted after its last column privilege goes.

## Settings on the hot path

Each `SET` used to copy and parse all settings, and gave the session a new meaning, so that its prepared statements were looked up again. The role and an application's own settings are now kept apart, and change
neither. A translation depends on the role, the record and `row_security`. Values of settings are parameters of it.

## Figures

PostgreSQL 18 with 10,000 tables of ten columns and 2,000 policies, on a busy 32-core machine, so times are upper bounds.

| step | cost |
|---|---|
| The roles' digest, each second | 0.1 ms |
| The objects' digest, which then rests 50 times as long | 66 ms |
| A whole look, after a change | about 210 ms |
| Printing a policy, once for each change of it | 0.36 ms |
| From `REVOKE` of a table, or of a membership, to the first refusal | 1.4 s and 2.0 s |
| `BEGIN; SELECT set_config(…, $1, true); COMMIT` in a pipeline, over loopback | 62 µs. It is 27 µs without the `SELECT`, and 93 µs for a form that is translated. |

# Several sources

## The problem

A position was one database's log address, the leader of capture held a lock in that database, and one flat map of attributes held its roles, views and types by oid. A second database has its own of each, with the same numbers and often the same names.

## Positions

| option | | |
|---|---|---|
| Number the commits 1, 2, 3 | Audits and `verify` need the mirror at any log address, also inside a batch. That takes a pair of numbers for every commit, in every entry that every query node decodes. | No. |
| A metalog for each source, merged later | Segments hold their positions, so they would be written twice. | No. |
| **The position rises by as much as the source's own** | A run of one source's commits is one pair of numbers. With one source it is the log address, as before. | Yes. |

A further source's step is capped at 2^36, since its own position leaps by 2^51 after a restart, and four such leaps would pass 2^53.

Programs give `min_position` either a log address or a position of the mirror, and with two sources those differ. So the mirror's positions jump by 2^50 when numbering begins, and a number's distance from the first source's own position tells which it is.

Each source's position and freshness are part of the watermark. The first plan had them in the database's attributes, but a change of those discards every cached plan, and `applied` needs them too.

## Failing alone

The first design gave a commit its position as it arrived, in one shared batch. It failed on paper: before an entry is written, the source waits for its standbys and stores its catalog, and that wait would have held every later commit of every source.
So each reader keeps its whole commits, does that waiting itself, and then hands them over together, at most every quarter of `capture.interval`. All sources still share one object and one entry for each batch.

The store elects the leader: it writes an entry each second even if every source is down, and a standby takes over after 5 s without one. A mirror with one source keeps the lock in the database, which hands over sooner and which nodes of 0.5.1 go by.

`source.max_pending_rows` counts each source's own rows. A source's record of access lapses by its own silence.

## Names

| option | | |
|---|---|---|
| Keep each source's attributes as they are, and give queries a catalog for each | The catalog's rows, the companion, tenancy, Iceberg and the checks of old positions would each need to learn of sources. | No. |
| **Capture renames** schemas and offsets oids, topic by topic | Everything downstream sees one database. A topic that is not listed stays out. | Yes. |

The source's own readers get its tables back under their first names, so copies and audits are unchanged.

SQL is rewritten by tokens. A qualifier is a schema unless the same word also stands alone in the text, as an alias or a table's name must. Where it is both, as in `sales.sales`, its neighbours decide.
A wrong guess must not read another source's table, so a further source's function may name only its own schemas. The companion checks that too: it once ran what the translator had refused.
That check missed one case: in a source `billing`, a schema `billing` that was taken for an alias meant the source's `public`. Such a word must now stand where only a value can, or the text is refused.

A function's path is worked out at each call. At first, capture wrote the database's default into every function and dropped `$user`. That gave wrong answers in a role's own schema, and beneath a function with a path of its own.
The first source's functions pass over further schemas, and so does a session's `$user`. Otherwise a role named `billing` read that source's `accounts`, and a policy's function let `billing.members` open the first source's rows.

Roles are not merged by name. A superuser or a member of a group in one database is neither in the other. Each role belongs to one source, and a session's role carries the set of sources where its namesake decides.
The owner of a view or function has no such set.

## What was checked

The simulation runs three sources, two capture nodes and apply under faults, adds one source and removes another. A source that is down either fails or hangs. It checks rows and feeds against each source's model, at the ends of batches and inside them.
The cluster test compares PostgreSQL 15 and 18, with objects of the same names in both, against the mirror.

With one source, capture costs what that of 0.5.1 did. Both followed one database at once, on three cores under a load of 100. For 600,000 one-row commits after a warm-up, they took 13.1 s and 13.6 s of processor time. Single rounds differed by up to a fifth.

### A trial under faults

One run on three cores of a machine whose load was 30 to 130, so its times say little. A mirror of 0.5.1 was upgraded, and gained two sources with no new copy: PostgreSQL 18, and a second database on the first's server of version 15.
Each had pgbench at 60 transactions a second. A reader compared each source's four sums, 1,404 times in all. They always agreed, and no position or source went back.

| fault | what stood still |
|---|---|
| The leading capture node killed, and later frozen | All sources, until the standby took over about 8 s later. |
| One server crashed for 14 s, and then the other | Only its own sources, for about 20 s. `max_staleness` refused only those. |
| One source's slot dropped, and later its server restored from a backup | That source was copied again. After the restore its feeds refused earlier positions, and the others' did not. |
| All nodes and both servers restarted | Each source's own positions passed 2^51, and `min_position` went on working for the two that were tried. |
| In another run, one source past `source.max_pending_rows` | Only that one. |

`verify` found all equal three times, under traffic.

The trial also showed a wrong answer. A further source's `citext` compared as text, because the extension's schema had been renamed off the session's path. It now counts as on the path if its name at the source is.

A later trial failed a further source over to a standby that lacked a commit and the slot. It alone was copied again.

`chaos` gives each source its own clients and history. One run with two sources and six faults of capture and apply passed all its checks for both.

Not tried: a restored bucket, and the rate that one capture node can follow over several sources.

## A restore of everything

A feed's reader was not told of it if it went by time, or if the lost history had used over 2^36 positions. `Numbering` now has the rules of a single source, measured from the mirror's last commit:
it records the downtime, and skips a gigabyte for each second of it. One source's restart beside the others' commits costs no more than before. `NumberingTest` covers it; it was not tried on a cluster.

## Not built

Exclusions for a further source, so any exclusion refuses one. Bulletins of a further source's access: while its commits are held up, a revocation takes effect when its record lapses. Beginning again from logs that do not fit each other.

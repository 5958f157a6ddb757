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
A wrong guess must not read another source's table, so a further source's function may name only its own schemas.

Roles are not merged by name. A superuser or a member of a group in one database is neither in the other. Each role belongs to one source, and a session's role carries the set of sources where its namesake decides.
The owner of a view or function has no such set. That stops a `SECURITY DEFINER` function of the first source, which follows its caller's search path, from reading another source's table of the same name.

## What was checked

The simulation runs three sources, two capture nodes and apply under faults, adds one source and removes another. A source that is down either fails or hangs. It checks rows and feeds against each source's model, at the ends of batches and inside them.
The cluster test compares PostgreSQL 15 and 18, with objects of the same names in both, against the mirror.

## Not built

Shards. Exclusions for a further source, so any exclusion refuses one. Bulletins of a further source's access: while its commits are held up, a revocation takes effect when its record lapses. Beginning again from logs that do not fit each other.

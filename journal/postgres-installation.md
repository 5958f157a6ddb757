# What to install in someone else's database

0.2.0 kept five tables and about thirty functions in the source. Tried on an ordinary schema, that broke the owner's `pg_dump`, a `FOR ALL TABLES` subscriber and
`REFRESH MATERIALIZED VIEW CONCURRENTLY`, and any role could hide its DDL with one `SET`. Options marked * were only reasoned.

## Where state lives

| state | chosen | rejected |
|---|---|---|
| Settings | A function that returns a constant. Replacing it takes no lock. | A table: `pg_dump` must read it, and a subscriber lacks it. An unlogged table*: a crash empties it. |
| The prefix that proves a message ours | A materialized view. It is private, unpublished, and empty after a restore, which makes the copy inert. | A function's body* or a role's setting*: anyone reads those. A large object*: it breaks `pg_dump` too. |
| A table's exclusions and former identity | The comment on its guard trigger. It follows renames, drops and dumps, under that table's locks alone. | One function for each table*: those made after a dump stop `pg_restore --clean`. One shared value*: unrelated DDL would queue on it. |

## Holes

| hole | now |
|---|---|
| A setting switched the triggers off | Our own DDL carries a hash of the secret and the transaction's id. The first rewrite opened a new hole, which a test caught: it compared catalog names as text, and `quote_all_identifiers` changes those. |
| Triggers disabled for a moment, or restored | Their rows' `xmin` is recorded, and checked before each batch is published. |
| Publishing beside a writer before 15.13, 16.9 and 17.5 | The table is locked against writers while it is added. On 17.4 beside four writers, 0.2.0 had 1,634 of 3,058 rows, and this has 3,826 of 3,826. Refusing such servers* would stop writes at the guard after an upgrade. |
| A new partition waited for the publication's lock | Partitions are published through their root. A pool of publications* would also help plain tables, but a slot cannot name one that is younger than its backlog. |

The guard stops at half of `max_slot_wal_keep_size`, since it cannot refuse vacuum, other tables or a running statement. `source.max_backlog` first counted from the confirmed place, so that one forgotten
transaction could not stop a healthy database. Beside a long transaction it [now counts from the slot's restart point](bugs/idle-transaction-held-log-without-bound.md).

## PostgreSQL's regression scripts

The 217 scripts of 15.18 and the 231 of 18.6 ran one at a time on a mirrored and an unmirrored database, both without `regress.so`. Apart from output that lists our triggers, publication and locks, they
found `SET UNLOGGED` and `SET EXPRESSION` refused on a published table, updates refused under another publication's column list, and tables that could not become views on 15.
The first two now take the table out of the publication beforehand, by a search of the statement's text.

## The cost of DDL

It went into planning: functions in SQL are planned at each call, and every statement scanned `pg_class`. PL/pgSQL with generic plans removed most of that on 15. What is left is some
sixty small catalog queries, and three statements of our own for a new table. [The manual](postgres-figures.md) has the figures. Describing tables later, from capture*, would be nearly free, but loses their place among the rows.

## Partitions without a copy

| way to delete a partition's rows | verdict |
|---|---|
| Log their keys in the source* | It reads the partition under an exclusive lock. |
| Record each row's partition* | It covers hashes too, but changes the stored format and needs a copy of every table. |
| **Read them from the mirror by the partition's bounds** | Chosen. Capture publishes what it has, scans, and passes deletes. An attached table's rows move the same way. |

The stream waits meanwhile. A description can also lack a partition because it is stale, so only one from a transaction that has locked that partition counts as a detach.
For a hash, capture computes PostgreSQL's own. Asking the source with `satisfies_hash_partition`* would send it every key of the table.

On 15 and 18, with 1.5M rows, 200 inserts a second and a reader, eleven steps of upkeep and migration made no copy and failed none of about 150 reads. The slowest insert took 44 and 27 ms.
`NightIT` repeats that with 28 steps. Eight nights with partitions of 300,000 rows failed none of 2,896 reads on 15 and 2,968 on 18, and the slowest of 30,000 inserts took 72 and 89 ms, at a load of 60 to 100.

## Labels and rewritten columns

A rename waits for no writer, and a transaction that is open meanwhile is decoded with the old label. So the decoder keeps each column's old labels, and a copy of a table with an enum heeds the stream only after its writers have ended.

| way to follow a rename | verdict |
|---|---|
| Map labels when reading* | Free at any size, but Iceberg's readers would see the old ones. |
| **Update the rows from the mirror** | Chosen up to 10M rows, since the stream waits. Past that, or when a label is reused, the column is refilled. |

| way to follow a rewrite | verdict |
|---|---|
| Copy a hidden twin, and swap* | The feed starts anew, grants by name are lost, and every reader of the catalog must pass over the twin. |
| Evaluate `USING` in capture* | It needs the whole dialect, and cannot know a volatile default. |
| **Read the table again as updates** | Chosen. It needs a key. The rewritten columns are those whose row in `pg_attribute` the transaction has just written, so no statement is parsed. |

An attached partition whose rows the mirror lacks is copied by the same code as a table, confined to its leaves. The table's schema lists the partition's bounds meanwhile, and a scan whose filter might meet them is refused.
Keeping the rows of every table that a transaction creates*, in case it attaches one, would have covered only one of the three ways to get there.

# Costs that grew with the schema

**Problem.** Among 20,000 tables in 1,000 schemas, the application's `ADD COLUMN` took 127 ms and a temporary table 35. On 1,000 partitions, DDL held its lock for 4 to 9 s. An idle mirror took 0.6 of a core at the source.

All figures are from PostgreSQL 18 on three cores of a machine at a load of 25 to 100, and vary by half from run to run.

## DDL

These are medians in one session, in milliseconds. A session's first DDL also compiles and plans the functions, which takes 50 ms.

| statement | no mirror | before | after |
|---|---|---|---|
| `ADD COLUMN` | 0.4 | 127 | 6.9 |
| `DROP COLUMN` | 0.3 | 103 | 7.5 |
| `CREATE TABLE`, with 1,000 namesakes | 1.2 | 133 | 14 |
| `CREATE INDEX` | 0.7 | 22 | 1.4 |
| `CREATE VIEW` | 0.5 | 30 | 5.2 |
| A temporary table and its drop | 0.5 | 35 | 0.9 |
| `GRANT` on a column | 0.1 | 108 | 15, before its hook got generic plans |
| `DROP COLUMN` on 1,000 partitions | 52 | 8,900 | 213 |
| `RENAME COLUMN` there | 35 | 4,100 | 187 |
| A new partition there | 8.6 | 87 | 80 |

The aims were 5 ms more, and twice the statement's own time. What is left for a plain table is some sixty small queries, none above 0.5 ms.

| cause | change |
|---|---|
| Finding a schema's views read all of `pg_class`, for any command. | Schemas' contents come from `pg_depend`. |
| Each table of the same name was asked whether it is mirrored. | Only the command's own relation is, once eight tables have its name. Their hiders have been listed before. |
| `GRANT` and `REVOKE` name no table to a trigger, so all of `pg_attribute` was read. The same held for triggers' comments. | The statement's words, and all that lies between two quotes, are looked up as names. The full read remains where the text may be out of sight. |
| Each locked partition got a notice, and each notice read `pg_locks`, which is quadratic. | Only partitions that came or went get one. A notice learns its subtransaction from a row's `xmin`. This alone took `ADD COLUMN` from 4,000 ms to 650. |
| Each partition was prepared by a dozen queries. | One query finds those that need nothing. With parsing each notice once, that gave 250. |

**A wrong guess.** The leaves of an attached partitioned table seemed to need no notice, since they stay under their parent. But without their receipts, capture took them for unseen DDL.

**Left.** A description still lists every partition, at about 0.1 ms each, so a new partition costs nine times its own time. A notice of only the change would mend that, but earlier releases could not read it, and overlapping descriptions are judged whole.
With exclusions, each command still compares the files of all recorded tables, and each partition is still prepared by itself. The record is one JSON value, and would have to become a table.

## Watching the catalog

Twenty polls each rested for twenty times their work, so each took its twentieth of a core once the catalog was large.

| sign of a change | verdict |
|---|---|
| The catalogs' counters in `pg_stat_all_tables` | They lag by up to 10 s, and every temporary table moves them. |
| No transaction has ended | It helps only a database that nobody uses. |
| Longer rests | Tests and small databases would wait too, by the chance of one slow look. |
| **A row from the event trigger, the tripwires, the newest oid, and roles** | Chosen, with a sweep whose period is in proportion to the catalog. Up to about 500 tables it comes at every tick, as before. |

A look that has taken 50 ms runs on another connection, so that the ticks go on. Those that queue up share one. Among 800 tables, 20 idle seconds had 57 new connections before that and 42 after, as with 0.5.1, each in one run under another load.
The looks were wrongly blamed for most of those. `PrimaryWatch` opens one a second and `LogWatch` one in two, both on purpose; the rest has not been traced. The digest of privileges is polled as before, since it alone finds `REASSIGN OWNED`.

Each commit with DDL copied capture's whole catalog, and each look at access read every relation. The catalog is now made of persistent maps, and a look reads only the relations whose hashes changed.

An idle mirror of 18,500 tables then took **0.08 of a core** at the source, in one run of 30 s between sweeps; the aim was 0.05. The digest of privileges was a third of that.
An eighth was the audit's list of tables, which sorted them all by mistake, and has since been mended. A sweep takes several seconds in every quarter of an hour.

**Staleness during a migration of every schema has no figure.** In the one try, beside another cluster on the same three cores, capture reported waits of 5 to 7 s. Its profile was led by looks at access, which still sort and compare all entries, and by the catalog's patches, which have since been made from the changed entries alone.
**A trickle over all tables is as it was.** Each table still gets a Parquet file in each batch and round. Under 1 kB a row needs small tables' changes to share one.

## What a review found

| fault | cause | change |
|---|---|---|
| A role that passed its name and its privilege to a new role in one transaction went on reading. | A relation's hash has its grantees' names, so its row was not read again. | Any change of roles has all relations read. |
| `pg_restore --clean` failed with a deadlock on a slow machine. | It locks the receipts first. Capture held other tables of its own while it waited for those, and after a second PostgreSQL ends the later waiter. | Capture locks them first too. |
| A column's grant went unnoticed under `-c search_path=tenant-7`. | Such a path has no quotes, and the name was split at its dash. | Words are also split at commas and spaces alone. |
| A record of exclusions that met an install's lock waited for the next sweep. | The poll counted as done. | It asks for another. |

## Two migrations that closed a table

- **Columns of an indexed table without a key.** A row's hash leaves out the later columns at its end that hold their first defaults, so a new column changes no key, and indexes of earlier releases hold. After a drop or a new type the index is forgotten, and built again at the next delete. If that delete is in the same transaction, the resume would meet the drop again for ever, so there the table is still copied.
- **A rename to a used name.** Its copy served only the feed, which must void the former table's rows. The feed now gets a gap instead, which sends its readers to the table.

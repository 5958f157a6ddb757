# Shards

## The problem

Sixteen databases have the same tables. A tenant's query should cost at most 1.2 times what it does on one source, and objects and requests must not multiply. Yet each shard migrates, truncates and is copied again by itself, and equal keys in two shards are two rows.

## One stored table, or one for each shard

| option | a tenant's query | objects | one shard's `TRUNCATE` | |
|---|---|---|---|---|
| A table for each shard, united in the plan | Sixteen scans of each table, since nothing says where a tenant is. Joins, shapes, spreading and Iceberg would each have to learn of the union. | Files, index runs and tails for each shard, in every round. | One step. | No. |
| One table, with a generation of each shard in the key, and a list of the live ones | One scan, with a filter that every reader must apply. | As for one source. | One step, but every reader and compaction must learn of it. | No. |
| **One table, with the shard at the end of its key** | One scan. | As for one source. | A delete for each row. | Yes. |

The first was the plan. It was rejected by counting, and not built: a tenant's sum costs about 85 microseconds, of which opening and reading its scan is about half, so fifteen more scans cannot fit into a fifth.
The shard comes last because lookups, spreading and the placing of children go by the first column of the key.

The price is that a shard's truncation, drop or new copy reads the keys of the whole table, and writes as many deletes as the shard had rows. Only that shard waits. A scan that outlasts `tables.retention` would start over for ever, which by reasoning takes about a billion rows.

## Where the uniting happens

Each shard's reader still takes itself for the only source, with its own ids of tables and columns. `ShardSink` translates what it writes, and `ShardSnapshot` what it reads back. So copies, held tables, audits and `verify` are unchanged.

A shard writes only the columns that it has. Files are read by the columns' ids, so a shard that lacks a new column shows its default, and is right the moment that it adds the same one.
Whatever stored values cannot follow has one remedy: the column or table gets a place of its own, and capture later writes that shard's rows again, in a commit that the source does not have. That covers `DEFAULT now()`, a column that is dropped and added again, and tables that swap names.
A rename moves nothing, since the other shards follow it.

A closed shard is a gap on `_shard`, which partitions that are being copied already had. That gave `WHERE _shard = …` and Iceberg's refusal for nothing.

## Policies and views

The first thought was to apply the first shard's policy to the united table. That leaks: `EXISTS (SELECT FROM orders WHERE orders.id = lines.id)` finds another shard's order with the same key. So each read within a policy is tied to the row's shard, and a view is expanded once for each shard unless it goes row by row.
A function that reads tables outside those has no shard, and is refused. Policies that differ become one condition, with a test of `_shard` for each.

## What it costs

One PostgreSQL 15 had 640,000 orders of 1,600 tenants and 1.92 million lines, once in one database and once over sixteen. Each mirror took 80 transactions a second of scattered updates. The figures are the query node's processor time for one prepared query, with two clients.
All ran on three cores of a busy machine, and single rounds of 5 to 8 s differed by up to a half. Each line is a pair of neighbouring rounds, after warming up.

| query | one source, µs | 16 shards, µs | ratio |
|---|---|---|---|
| A tenant's sums, at first | 120 | 163 | 1.4 |
| The same, once the record of access was compared with the snapshot's only when either changed | 86 | 94 | 1.1 |
| Its newest 20 orders | 113 | 144 | 1.3 |
| Its orders joined to their lines, at first | 366 | 2,115 | 5.8 |
| The same with `_shard` in the join, once children were placed by value and shard | 371 | 472 | 1.3 |
| That with equal keys in all shards, at first | | 2,243 | |
| And afterwards | 234 | 298 | 1.3 |

In most rounds the sharded mirror had twice the tables and writes, and over those its sums took 1.2 to 1.4 times as long, and its joins 1.2 to 1.6 times.
So the target is met for sums, and narrowly missed for joins. What is left there is mostly the executor's join on two columns, which numbers pairs where one source needs no table.

**A join without `_shard` still costs about five times as much,** even if the keys are unique across shards. It must find children in every shard, and the strays vouch only for those in the parent's own. Proving keys unique would take a lookup in apply for each inserted parent, which was not built.
Nor was a tenant whose rows lie in several shards made fast: it also searches the links.

| in 65 s of those writes | one source | 16 shards |
|---|---|---|
| Growth in objects | 316 | 300 |
| Requests to the store, a second | 107 | 166 |
| Capture's cores | 0.09 | 0.27 |
| Capture's resident memory | 0.8 GB | 1.3 GB |

Each shard then polled apply's progress by itself. They now share one poll, which was not measured again. Each still looks for lost tables every 5 s, and reads the mirror for its audit.

## What was checked

The simulation gives three shards unrelated DDL over a few names and types, under faults, and adds and removes one. It found two bugs in its first twelve seeds:

- Two tables of a shard waited for each other's places for ever. Choices are now taken in the order of how many shards they would unite.
- A new table took the place of one that another open transaction had dropped, and that then stayed.

Sixty seeds then passed. On real servers of versions 15 and 18, seeded tests roll migrations under writes, truncations and kills, and move parents between tenants under indexes and policies.
By hand, these were right too: partitions, generated columns, enums and composites that change in one shard first, a lost slot, PyIceberg and the companion. That trial showed that the audit's samples failed, since they read a shard's own feed.

A tester (a model) found that `up` returned 16 s before a removed shard's million rows had gone. Capture now does not count as serving until then, as while it copies a new shard.

Not tried: a file of a united table that the store has lost, a restored bucket, a failover of a shard, thousands of tables, and the rate that capture can follow. `chaos` refuses shards, and `bench` does not write to them.

# Tables of the mirror's own

Analysts could keep nothing, so dbt's tables and Cube's pre-aggregations needed a warehouse, and a join with an uploaded file ran in the companion.
All figures are from three cores of a busy machine, which the source, the store and apply shared. The store had no added latency. Options without a figure were weighed, not built.

## Choices

| question | chosen | not chosen |
|---|---|---|
| Where are a table's files named? | In the record of [own views](own-views.md), so one create commits any number of tables | The version log, which only apply writes. A list for each table in an object of its own would lift the record's 16 MB, at another request for each commit and each read. |
| How are they scanned? | `Snapshot.beside` adds them to a snapshot, under negative ids | A scan of their own, which would lose the narrowing of joins, the caches and the skipping of files. |
| How does `DELETE` work? | It writes each file that loses a row again | Masks, which are quicker, but must be stored apart, merged between writers and compacted, and leave the rows in the bucket. The price is 6.7 s to delete every thousandth of 100M rows, and `40001` for two deletes in one file. |
| How does every node see a commit? | Each read of a table lists the record once | Looking once a second, as dashboards do for views. A pool over several nodes would then miss its own writes. |
| Who merges small files? | The writer, before its `COMMIT` returns | A background job, which could make a lone writer's next `DELETE` fail. |
| How are files deleted? | The record seals a time, after which no commit may name an older file. A node deletes what it has seen sealed and unnamed for one and a half retentions. | By age alone, which loses the rows of a commit that was paused. A list of condemned files in the record, which grows with each drop. |
| Who may read a table? | It remembers the source's tables that it came from, and their present rules are asked at each read | A flag set at the write, which misses a policy that is added later. Grants by name alone, which make `--schema` useless for dbt. |
| Owners, spreading and shapes? | A query with an own table stays on its node | Sending a digest of the files along. It is the next step if dashboards join own tables at a size where tenants are divided. |

A commit used to be made again whenever its create seemed lost. That was harmless for views. But a node that is paused until its entry has been built on and deleted would insert its rows twice, so that case now gets `40003`.

## Other queries pay nothing

Plans were kept by the identity of all own objects, so each `CREATE` made every node translate everything again. Cube creates tables every few seconds.
Now the files are apart from the definitions, and a statement that has no own relation's name among its words is translated as if there were none. `OwnTablesTest` counts no translation after an insert or a drop.
As a result a source's function reads the source's table even if an own view of that name is earlier on the path, where it used to be refused.

## Temporary tables

The manual promises them `UPDATE`, `MERGE`, indexes, constraints and views, which files cannot give. So the companion's path could not be deleted. Leaving them all there would have kept the slow join, and run dbt's incremental models on one core.
So a plain one starts as files on the node's disk, and is copied into the companion by the first statement that needs it there. That move is part of the transaction on both sides. The bucket was not used, since it would need leases for long sessions.

| 2,000 uploaded rows joined to 2M mirrored ones, three runs | ms |
|---|---|
| Temporary, in the companion | 1,609, 1,239, 1,269 |
| Temporary, as files | 93, 44, 31 |
| Lasting | 37, 33, 25 |

## Writing

The session's thread takes batches from the engine, and half of the cores convert and encode files of 1/128 of the heap each.

| `CREATE TABLE AS`, 100M rows, one run each | heap | seconds | rows a second |
|---|---|---|---|
| A copy of six columns, five of them random, 12.6 stored bytes a row | 3 GB | 18.5 | 5.4M |
| A copy of five regular columns | 3 GB | 10.7 | 9.4M |
| Computing those random columns | 3 GB | 46.7 | 2.1M |
| Five columns from a join, one of them an `md5` | 1 GB | 32.1 | 3.1M |

The first took 29 s of CPU in the node and 9 s in DuckDB's worker. Of the node's, 45% was encoding, and 17% feeding the scan to DuckDB. Eight cores were not measured.

A wrong guess was that the translator could take dbt's seeds as it does any `VALUES`. 10,000 rows of 30 columns took 11 to 12 s. A list of nothing but constants is now read like a `COPY`, in 1.0 s. Anything doubtful still goes to the translator.

## Checks

`OwnTablesIT` draws transactions over 21 types and compares outcomes, columns and rows with PostgreSQL 18 through a second node. One seed was run for 1,500 transactions. It met three differences, which stay:
a computed column such as `ARRAY[price]` lacks the modifier that PostgreSQL derives, `COPY FROM` refuses types that the codecs lack, such as `inet`, and an unreadable date gets `0A000`.
Its second test has four writers while each query node, and then every node, is killed, and the query nodes lose their disks.

Cube 0.32 built, read and refreshed partitioned pre-aggregations. Later releases need a native part that could not be installed, and neither could dbt. Its statements were taken from the adapter's macros and replayed.

A tester (a model) found two leaks, both closed. A temporary table that was filled under `tidewater.as_of` carried the past to readers without its grant. And the owner could insert rows that a policy hides into a user's table.
A third came later: a user replaced her view beneath the owner's materialized one, and his `REFRESH` read her new query with his rights. Any write from another user's view is now refused. Running that view with its maker's rights was not built, since policies depend on a session that is not there.
`SessionsIT` showed that a move to the companion must run as the table's creator and outside a read-only mode, and that a role's right to a temporary table is checked when a statement runs, not when it is prepared.

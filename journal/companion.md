# A real PostgreSQL for rare SQL

## The problem

The dialect refused JSON paths, text search, PL/pgSQL and the operators of extensions, and called the syntax of PostgreSQL 16 to 18 a mistake. Nobody could upload a CSV file and join it.
A trial had shown that an empty PostgreSQL with `postgres_fdw` answers such queries. It had also given a wrong answer when more than filters was pushed down.

## How rows get there

| option | for | against |
|---|---|---|
| Grow the dialect | Fast | It never ends, and gives no PL/pgSQL and no temporary tables. |
| Copy each table in before the statement | Real tables, with statistics | `LIMIT 10` and a function's lookup by key would each copy a whole table: 4.3 s for the 2M rows below. Not built. |
| `postgres_fdw` to the node's SQL port | Little code | It needs a credential, and a way to hand a second session the first one's position, role and settings. It pushes down the very functions that the dialect refused. |
| A foreign data wrapper of our own | Binary rows, joins that narrow scans | C code to build for each version and distribution. |
| **`postgres_fdw` to a socket that the asking thread serves** | No credential. Position, role and policies are the session's own, since its own runner runs each scan. | Rows travel as text, and joins narrow nothing. |

A view with `security_barrier` over each foreign table keeps joins, orders and aggregates in PostgreSQL, and still drops unused columns. Only leakproof conditions pass it, and the template marks exactly the comparisons that scans test.

## Other choices

- **Objects are declared by the statement's words.** A whole schema would cost time for every table, after each DDL, and for each position in use. The price is that `EXECUTE` in a function is refused.
- **One database for each workspace,** shared only among one user's statements. A database for each session would thrash under a pool.
- **Results are spooled.** That makes cursors, a retry after a crash and a quick return of the workspace trivial. The price is the time to the first row.
- **Only the source's major version.** The dialect refuses some forms just because versions differ on them.
- **`now()`, `current_setting` and interval arithmetic are marked immutable there.** `postgres_fdw` sends no stable expression, so a window of seven days would have read the whole table. Plans are discarded before each statement. That had [two](bugs/companion-computed-unread-settings.md) [faults](bugs/companion-froze-a-domains-check.md).

## Cost

Medians, with PostgreSQL 18 and a table of 2M rows with a `jsonb` column. The machine's 32 cores had a load of 100 to 300, so these are upper bounds, most of all the small ones, which wait for a core at each of a dozen round trips.

| statement | mirror | the source, on one core |
|---|---|---|
| The first, which starts the companion | 4.4 s | |
| No table | 15 ms | 0.1 ms |
| One row by key, without the companion | 3.8 ms | 0.1 ms |
| The same with a JSON path | 22 ms | 0.1 ms |
| A JSON path with `LIMIT 10` | 136 ms | 0.2 ms |
| A JSON path on the last 7 days, 10,000 rows | 80 ms | 680 ms, without an index |
| A JSON path on all rows | 2.2 s | 0.53 s |
| All rows joined to 30 | 0.94 s | 0.21 s |
| 5,000 lookups by key from PL/pgSQL | 0.99 s | 21 ms |
| `CREATE TEMP TABLE AS` of all rows | 4.3 s | 0.58 s |

After those it held 34 MB of memory and 58 MB of disk. Of the queries in `refused.sql` that `DialectIT` runs, two still fail. The node's lexer refuses `UESCAPE`, and a division that an earlier condition guards can get `22012`, which is no refusal and so never reaches the companion.

## What went wrong

The tests that expected refusals were run with the companion on, which found the first three.

- `postgres_fdw` speaks in its database's encoding, so a source in `WIN1252` got garbled text.
- Any user could list the labels of an enum by naming it. A type now needs a table or function that the user may see.
- The printed text of a view over a join's whole row takes columns that were added later. Such a view stays refused.
- A function of an outer row's values passes the barrier, since it holds no column of the table. If the mirror refuses it, the statement runs again with no conditions pushed.
- Storing PL/pgSQL bodies beside exclusions, by the rule for SQL bodies, was tried and taken back. The manual promises that they stay out of the bucket, and a test holds it to that.

## An independent try

A tester (a model) compared the companion with a source of version 18 in `en_US.UTF-8`. It ran about 270 written statements as the owner, as a pool that changes roles and as a user without a role,
and 210 generated ones with conditions on 26 columns under changing styles, in text and binary. Of those, 79 were refused, nearly all for an unusual style, and one differed, in the binary form of a composite.

No hidden row showed. Each limit gave its error, files and programs were refused, sums held under writes, and pausing or killing the companion or its node did what the manual says.

| found | now |
|---|---|
| A temporary view over a view that the companion computes outlasted a revocation, with the old definition. | Whatever is retired loses its grants, and gives `55000`. |
| A composite's fields lost their collations and domains, so they sorted wrongly. | Refused. |
| `LIKE … INCLUDING ALL` took no default or key, a domain gave no default, and `LIKE` an unreadable table made one without columns. | Refused. |
| `'now'` was not the start of the transaction. | Refused. |
| Text search objects and extensions' versions could differ unseen. | One query describes both servers. Extensions get the source's version, and what still differs is refused. |
| A `pg_trgm` threshold of the server was ignored. | Inherited. |
| Under another libc, escapes in strings, functions' bodies and `chr` passed the check of characters. | Checked or refused. This was found by reading, and has never run against another libc. |

`FuzzIT` now runs without the companion, which hid the dialect's refusals from it. With it, one of its 10,000 queries differed: an average of huge intervals overflowed, probably by the order of the rows.

Left as they are: the exceptions that the manual lists, and three harmless differences. A built-in function runs though the source has revoked `EXECUTE`, a type in a closed schema gives `3F000`,
and a session's user can read a temporary table that it made under another role. Exclusions were not tried with the companion on.

# P5: ordinary migrations failed

**Found by** the search of 0.3.0, by models that read and ran it.

| migration | cause | fix |
|---|---|---|
| Creating a table's triggers again from their definitions | Only the mirror's role could use the guard's function. | Everyone can. It reads nothing of its table. Of several guards, the newest of the right form is kept. |
| Renaming a table into the mirror, with deferred checks to come | PostgreSQL refuses `ALTER TABLE` then. | The step is left to capture. If it was the identity, the table is not published meanwhile. |
| `SET UNLOGGED` in a definer's function, for a caller who is no member of the owner | Only the session's role was tested. | The statement's own table stands aside for anyone, since PostgreSQL checks the right to alter it next. If it turns out to be another, the statement fails. |
| The same behind a comment, or in the schema `"$user"` | The search saw the comment, and the definer's path. | It also searches without comments, and tries the caller's schema. |
| DDL under `REPEATABLE READ` on a table that another has altered | The transaction sees two rows in `pg_class`. | Those subqueries take one. |

**Tests.** Four in `ApplicationWinsTest`, from `aMigrationCanCreateATablesTriggersAgain` on. Each failed before, on 15 and 18. The `"$user"` case was found by another test's failure, and added afterwards.

**Cost.** Preparing a new table uses a subtransaction or two more.

The outside checks `ordinary-migrations-fail` and `repeatable-read-ddl-refused` hold.

**Tried to break it.** A tester (a model) ran 54 migrations as an owner, with and without a mirror, on 18 with the role demoted and on 15 without. Beside the bugs under P1 and P2, [some spellings of `SET UNLOGGED`](set-unlogged-spelled-otherwise.md) failed.
Still failing: `SET UNLOGGED` in an SQL function, as documented, and the commit of a transaction that grants a column and then [sets itself `READ ONLY`](read-only-after-ddl.md).

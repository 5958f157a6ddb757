# Four rare kinds of DDL left old values

**Found by** the search of 0.3.0, by models that read and ran it.

| kind | cause | fix |
|---|---|---|
| A cast to a domain over a shorter `varchar` | The check looked only for spaces, and an explicit cast cuts anything. | Any stored value with more bytes than the new length has the column refilled. |
| A default, when the key was rebuilt around `CLUSTER` | The description with the default was put off, and the next one lacked it. | Only the loss of the key is put off. |
| `regclass` and its kin | They print an object's present name. | A rename or drop writes a notice with the types that it concerns, and columns that hold one, however nested, are refilled. Roles fire no trigger, so their names are in the description, where the audit sees a change. |
| `event_triggers = off` | A rewrite to the same type changed nothing that a description held. | From PostgreSQL 17 a description has the transaction that wrote each column's definition. If that changed, together with the table's row and the column's default, and no trigger told of it, the column is refilled. |

**Test.** One case for each in `MigrationTest`, and each failed without its fix. Renaming a role has no test.

**Still open.** Nothing in the log shows DDL under `event_triggers = off`, so old values are served until the audit describes the table, at ten tables a second. Other DDL on that table within that time hides the rewrite. `aColumnThatIsRewrittenUnseen…` shows the window, as a known bug.

**The outside check `small-silent-differences`** holds in three cases. The one with `event_triggers = off` fails, since it compares at once.

**Cost.** A column of `regclass` or `regtype` is refilled at every rename or drop of any relation, and its table is copied again if it has no key. From PostgreSQL 17, the first `VACUUM FULL` or `CLUSTER` after a column was added with a default that has since been dropped refills that column.

**Tried to break it.** 62 statements on a cluster with PostgreSQL 18 changed types, defaults, row types and named objects, each followed by a comparison. Five left old values, and reading the code showed two more faults: [all are fixed](values-that-ddl-changes-in-passing.md), but for `REINDEX` before 17. The outside check's case with `event_triggers = off` failed in one run and held in another.

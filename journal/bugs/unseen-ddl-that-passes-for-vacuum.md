# Three more kinds of unseen DDL left wrong rows

**Found by** a tester (a model) who read the fix of [W12](w12-small-silent-differences.md). All need `event_triggers = off`, and `status` stayed healthy.

| kind | cause | fix |
|---|---|---|
| A rewrite after ordinary DDL on that column, in one transaction | A column's stamp is the id of its writer, which a second write leaves as it is. The new file passed for a `VACUUM FULL`. | A column is refilled if the transaction that defined it also made a file that no notice explains. |
| An update of the key under another replica identity | The old key was not logged, so the old row stayed. | The stream says which columns are the identity. If they lack the key, the table is copied again. |
| A partition that is left unlogged | The outline looked only at the root. | It looks at the leaves too, and the table leaves the mirror. |
| A partition that is unlogged for a while | The publication lists only the root, so PostgreSQL allows it. The new file passed for a `VACUUM FULL`. | In part: after a partition's unexplained new file, the audit compares the whole table, and copies it if it differs. |

**Tests.** In `MigrationTest`: `ddlDoesNotHideAnUnseenRewriteLaterInItsTransaction`, `anUpdateUnderAnotherIdentityThatWentUnseenLeavesNoSurplusRow`, `aPartitionThatIsMadeUnloggedUnseenTakesItsTableAway` and `aPartitionThatWasUnloggedForAWhileIsRepaired`.

**What remains.** The old rows are served until that comparison ends (`aPartitionThatWasUnloggedForAWhileIsNotServedAtTheNextCommit`, a known bug). It is not made for a partition without an index, whose rewrite the catalog cannot tell from a `TRUNCATE` that the stream has yet to bring.
A further new file hides the first kind if it comes before capture has looked (`norDoesAVacuumAfterThatTransaction`, a known bug).

**Weighed, and not built.** Copying at once would close a whole table after each `VACUUM FULL` of one partition. A new table for large values shows the rewrite, but not every partition has one. Listing every partition in the publication would make PostgreSQL refuse the statement, but creating a partition would then lock the publication.

**Cost.** `VACUUM FULL` or `CLUSTER` of a partition has its table read once more, while it is served. A `TRUNCATE`, `CLUSTER` or `SET TABLESPACE` after DDL on a column, in one transaction, can have that column refilled.

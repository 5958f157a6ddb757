# More kinds of unseen DDL left wrong rows

[One rule](../unexplained-files.md) has since replaced the fixes that go by files.

**Found by** a tester (a model) who read the fix of [W12](w12-small-silent-differences.md). All need `event_triggers = off`, and `status` stayed healthy.

| kind | cause | fix |
|---|---|---|
| A rewrite after ordinary DDL on that column, in one transaction | A column's stamp is the id of its writer, which a second write leaves as it is. The new file passed for a `VACUUM FULL`. | A column is refilled if the transaction that defined it also made a file that no notice explains. |
| An update of the key under another replica identity | The old key was not logged, so the old row stayed. | The stream says which columns are the identity. If they lack the key, the table is copied again. |
| A partition that is left unlogged | The outline looked only at the root. | It looks at the leaves too, and the table leaves the mirror. |
| A partition that is unlogged for a while | The publication lists only the root, so PostgreSQL allows it. The new file passed for a `VACUUM FULL`. | The table is copied again if the partition's table for large values is newer than its file, which only `ALTER TABLE` brings about. If it has none, the audit compares the whole table. |
| A rewrite between a `TRUNCATE` and ordinary DDL, in one transaction | The `TRUNCATE` explained any new file. | It explains none that the description finds rebuilt. |
| The same, with a `CLUSTER` after the rewrite | `CLUSTER` keeps the table for large values, so the file did not look rebuilt. | It also counts as rebuilt if the file for large values is three or more oids newer. After `TRUNCATE` it is the next one. |

**Tests.** In `MigrationTest`: `ddlDoesNotHideAnUnseenRewriteLaterInItsTransaction`, `norDoesClusterAfterATruncate`, `anUpdateUnderAnotherIdentityThatWentUnseenLeavesNoSurplusRow`, `aPartitionThatIsMadeUnloggedUnseenTakesItsTableAway`, `aPartitionThatWasUnloggedForAWhileIsNotServedAtTheNextCommit` and `oneWithoutLargeValuesIsRepaired`.

**What remains.** A partition without a table for large values has the same catalog after that as after `VACUUM FULL`. Its old rows are served until the comparison ends (`andIsNotServedMeanwhile`, a known bug). So they are if a later statement gives any partition a further file, or ordinary DDL describes it, before capture has looked.
A further new file hides the first kind if it comes before capture has looked (`norDoesAVacuumAfterThatTransaction`, a known bug). The stream and the catalog are then the same as after the ordinary DDL and a `VACUUM FULL` alone. Nor does a table that has been dropped leave anything to look at (`norDoesTheDropOfItsTable`, a known bug).

**Failed tries.** Copying also when a partition without large values may have been rebuilt closed that gap, if it had an index. But `VACUUM FULL` of one such partition then restarted the whole table and its feed, which `RefillTest.seededRewritesBesideWritesUpkeepAndCrashesMatchTheSource` forbids.

**Weighed, and not built.** Copying after every new file would close a whole table after each `TRUNCATE` of one partition. The age of the rows would show a rewrite, but reading them takes a lock, for which all commits would wait. Listing every partition in the publication would make PostgreSQL refuse the statement, but creating a partition would then lock the publication.

**Cost.** `VACUUM FULL` or `CLUSTER` of a partition has its table read once more, while it is served. So does a `TRUNCATE` of one with neither an index nor a table for large values. Descriptions have the new field `rebuilt`. A `TRUNCATE`, `CLUSTER` or `SET TABLESPACE` after DDL on a column, in one transaction, can have that column refilled. So can DDL after a `TRUNCATE` during which other connections took oids.

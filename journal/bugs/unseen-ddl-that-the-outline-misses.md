# Some DDL that fires no event trigger left wrong answers

**Found by** a tester (a model) who read the fix of [W12](w12-small-silent-differences.md).

**How it showed.** On PostgreSQL 18 under `event_triggers = off`, one transaction detached a partition, updated a row in it and attached it again. The mirror kept the old row.
After a table was renamed in that way, a `regclass` in another table kept the old name. A view that was replaced gave its old answer for some seconds.
Tests then showed the same for a table that left the publication for a moment, for its `publish` option, and for `regtype` and `regproc`.

**Cause.** `UnseenDdl` compared a table's outline with its description. The partitions were the same again, and the outline had nothing of the publication, of views, or of the objects that values name.

**Fix.** A description has its `Ties`: the rows of the catalog that publish the table and attach its partitions. If one is another row, the table is copied again.
`UnseenObjects` compares a number for the names in each catalog, and the transaction that wrote each view's query, with those of the last look. It acts on a change that no receipt explains.

**Test.** In `MigrationTest`, these failed before on 15 and 18: `aPartitionThatIsDetachedAndAttachedUnseenKeepsItsChanges`, `soDoesATableThatLeavesThePublicationUnseenForAMoment`, `aRegclassFollowsAnUnseenRename` and `namesAndViewsThatAreChangedUnseenAreNotServedAtTheNextCommit`.

**Cost.** Each look also reads the catalogs of types, functions and views, which was not timed. Descriptions have the new field `ties`, the stored catalog `sightings`, and receipts `files` and `types`.
Some new objects have columns of `regclass` and its kin refilled, as the manual lists.

**Narrowing `publish` for a moment** lost writes too. The `xmin` of the publication's row is now recorded at the installation, with those of the event triggers, and checked before commits are published. `andOneWhosePublicationIsNarrowedUnseenForAMoment` failed before.
Any write to that row costs a new copy of everything, a change of its owner too. An earlier attempt with that `xmin` was taken back, because tests plant their damage in that way. They now record the new one.

**An object that is created, named in a row and dropped between two looks** leaves no trace in the catalog. Nor does a rename in the creating transaction, of a new schema, or one that is undone. The row does, so the source is now asked whether each new value that the stream brings can still be read, and its type is refilled if not. `aRegclassLosesTheNameOfAnObjectThatCaptureNeverSaw` failed before.
That costs a query for each commit with a new value, and the rows of such a table no longer go ahead of their commit.

**Another object may have taken the name,** since the stream has the name and not the oid. `NameCheck` now trusts a name only if its object and schema had it before the value was written: they are older than the slot's `catalog_xmin`, or capture saw them before that transaction began. Otherwise the type is refilled. In a schema that the role may not use, names are compared with the catalog's.
`soDoesOneWhoseNameAnotherHasTaken` and `andOneInASchemaThatTheMirrorMayNotUse` failed before.
That costs a refill whenever a value first names an object that is under about a minute old, so a registry of new tables is unreadable for a moment after each entry. `aNewObjectHasNoNamesReadAgain` once forbade that, and `andOnlyTheFirstValueThatNamesItDoes` now bounds it. Values are also traced again after each look.

**Open.** Values in composite types and arrays of domains, and those that a copy reads, are not checked (`andOneInACompositeValue`, a known bug). Refilling after each such write would keep a busy table unreadable.

A role that is created, named in a row, and renamed or dropped between two looks is missed if another takes its name (`aNewRoleWhoseNameAnotherTakesIsFollowed`, a known bug, found by a tester (a model) who read that fix). The check needs the transaction that gave the name. `pg_roles` has no `xmin`, only a superuser may read `pg_authid`, and no event trigger fires for roles. The audit's samples can find the row later.
No fix was built. Refilling after every new role should close the gap, but would make such columns unreadable for a moment after each `CREATE ROLE` on the server.

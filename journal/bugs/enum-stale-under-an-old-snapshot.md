# An enum's name or labels were stale after DDL under an old snapshot

**Found by** a tester (a model) who read the fix of [overlapping descriptions](stale-description-commits-last.md).

**How it showed.** Under `REPEATABLE READ`, after another transaction had changed the enum: a new column brought its old name back, and an added label was missing, until the table was described afresh. A second rename failed with "more than one row returned by a subquery".

**Cause.** An enum's name was not told on its own, nor were its labels under an old snapshot, which may lack some. Such a snapshot also sees a row twice once it has replaced another transaction's version.

**Fix.** The name is a `SharedChange` too. `Authorship` completes each change with the last one of that enum, and the transaction's own descriptions are amended with the result. The functions take one version of each row.

**Test.** `OverlappingDdlTest.anEnumHasItsNameAndLabelsWhateverAnOldSnapshotSaw`. Three of its cases were seen to fail before, on 15 and 18.

**Cost.** `CREATE TYPE … AS ENUM` writes a notice. Notices and capture's catalog have the new change `enum_name`, and the fields `quoted`, `places` and `dated`.

# `verify` reported a difference after DDL that followed its snapshot

**Found by** a tester (a model) who ran migrations beside `verify`.

**How it showed.** It exited 1 on a right mirror after the drop of a table or partition, a renamed label, a new attribute of a composite type, or a column that was replaced under its name. The audit's full comparison reads in the same way, so it could have copied a table needlessly.

**Cause.** PostgreSQL measures files, finds columns and prints values by its newest catalog, whatever the snapshot. A dropped or truncated table has no pages, so no piece was read, and nothing noticed the change.

**Fix.** After a difference, the table's description and files at the snapshot are compared with the present ones. If they differ, `verify` exits 2 and the audit tries again.

**Test.** `SourceDigestsTest` has six kinds of DDL, and writes as the control. It calls the new check, so it cannot run on the old code. The tester's script failed there, and holds now.

**Cost.** One more connection for a moment, after a difference. A true difference in a table that was also altered meanwhile takes a second run.

**The try to break it.** For a tester (a model), real damage in four kinds of table still gave exit 1 beside writes, `VACUUM` and other DDL, and the audit repaired it.

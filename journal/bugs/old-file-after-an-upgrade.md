# After an upgrade, an old file still lifted an exclusion

**Found by** a tester (a model) who read [the fix for old files](old-file-lifts-an-exclusion.md).

**How it showed.** A table was excluded under 0.3.0, and the cluster upgraded. `up` then took the file from before the exclusion, and the mirror served the table.

**Cause.** The history of choices began with the one in force at the upgrade, so none in it lacked the pattern.

**Fix.** When capture finds a stored catalog without that history, it adds the default choice, which leaves nothing out.

**Test.** `LastingExclusionsTest.inAnotherDatabaseAColumnIsFoundByItsName`, without a record, failed before.

**Cost.** Lifting any exclusion from before the upgrade by editing the file needs a higher `source.revision`, and so does setting `source.tables` back to `*`.

**What stays.** A pattern that was removed from `source.tables` or `source.allow_columns` under 0.3.0 is not known. To refuse it would mean refusing every addition to those lists. Nor is an old file recognized at the upgrade's own first start.

**Tried to break it.** After an upgrade from 0.3.0, a file that lifts an exclusion was refused. A restart, a further table and a lift by `--set` were accepted.

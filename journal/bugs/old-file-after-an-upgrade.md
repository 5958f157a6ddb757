# After an upgrade, an old file still lifted an exclusion

**Found by** a tester (a model) who read [the fix for old files](old-file-lifts-an-exclusion.md).

**How it showed.** A table was excluded under 0.3.0, and the cluster upgraded. `up` then took the file from before the exclusion, and the mirror served the table.

**Cause.** The history of choices began with the one in force at the upgrade, so none in it lacked the pattern.

**Fix.** When capture finds a stored catalog without that history, it adds a choice that stands for any. A file without a revision may then let in nothing more.

**Test.** `LastingExclusionsTest.inAnotherDatabaseAColumnIsFoundByItsName`, without a record, failed before.

**Failed tries.** Adding only the default choice guarded the exclusions, but not a pattern that had been removed from `source.tables` or `source.allow_columns`. Which ones were removed is stored nowhere.

**Cost.** After an upgrade, letting in anything by editing the file needs a higher `source.revision`, once. `up --set` raises it by itself.

**What stays.** The file of the upgrade's own first start is taken for the present one.

**Tried to break it.** After an upgrade from 0.3.0, a file that lifts an exclusion was refused. A restart, a further table and a lift by `--set` were accepted.

**A new tester (a model) tried the code at `618278bc`.** After upgrades from 0.2.0 (15) and 0.3.0 (18), a file with a pattern of `source.tables` that had been removed under the old release was refused, from 0.3.0 also after a later `--set`. The present file and a widening by `--set` were accepted. The allow lists were only read. Its test only gained assertions.

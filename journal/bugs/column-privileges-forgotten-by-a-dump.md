# A dump opened a table that had had column privileges

**Found by** an independent tester (a model), on major upgrades.

**How it showed.** After a dump and load, a user with `--all` read columns that its role never could.

**Cause.** That memory went by the oid alone.

**Fix.** Capture's first look also goes by the name, which the record now has.

**Test.** `AccessRecordTest.acrossADumpATableIsKnownByItsName`.

**Cost.** The mirror must have run once after its own upgrade before the dump is loaded, since earlier records have no names.

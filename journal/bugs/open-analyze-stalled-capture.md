# An open transaction that had run `ANALYZE` stalled capture and lifted the bound

**Found by** an independent tester (a model), on disks and the guard.

**How it showed.** A transaction ran `ANALYZE` without a table and stayed open. Capture's next resume waited for it, so all tables stood still while `status` said "It is starting". 0.5.0 has that too. The slot also held 257 MB at a `source.max_backlog` of 64 MB, and nothing was refused.

**Cause.** Tidewater used a `SHARE UPDATE EXCLUSIVE` lock on its table `commit_hook` to keep installers apart. `ANALYZE` holds that lock on every table until the commit. A resume and a change of the bound waited for it. The guard's marks and the record of exclusions were skipped.

**Fix.** The lock is on a view, `install_lock`, which `ANALYZE`, `VACUUM` and `pg_dump` do not lock. An installer still takes the former lock too, to keep those of 0.5.0 out, unless its holder has also locked `at_commit`, as only `ANALYZE` does. That wait is short and repeated, so it notices an `ANALYZE` that got there first.

**Elsewhere.** `publication_lock` is a view already. The other tables only have rows read and written, which `ANALYZE` allows. `postgres uninstall` must wait to drop them.

**Test.** `OpenAnalyzeTest` and `GuardTest.aTransactionThatHasAnalyzedEveryTableCountsTowardsTheBound`.

**Cost.** One more view in the schema, and one look at `pg_locks` for each resume.

## Still open

An upgrade from 0.3.0 or earlier adds a trigger to Tidewater's tables, and so waits until such a transaction ends. Putting the trigger off was not tried, since it is what keeps `pg_write_all_data` from writing there. `OpenAnalyzeTest.anUpgradeThatAddsATriggerDoesNotWait` shows it.

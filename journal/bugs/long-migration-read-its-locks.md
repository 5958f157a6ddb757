# A long migration read all its locks for each relation

**Found by** a tester (a model) who timed DDL. No release had it.

**How it showed.** In one transaction on empty tables, 50 `ALTER COLUMN … TYPE` took 4.3 s, against 0.2 s under 0.3.0, and 300 took 70 s. The application's tables stay locked for that long.

**Cause.** Three conditions called `own_transactions()`, which reads `pg_locks`, for each row that they scanned.

**Fix.** They call it once, in a subquery. The 50 statements then took 0.6 to 0.7 s, in one run on a busy machine.

**Test.** `HarmlessTest.aLongMigrationDoesNotReadItsLocksForEachRelation` counts the calls. It failed without the fix, on 15 and 18.

# A label that was renamed beside a new column of its type stayed old

**Found by** the project's own tests.

**How it showed.** The manual admitted it, and `SeededMigrationsTest` ended in a repair by the audit. Its seed 223 then showed the same for `DROP ATTRIBUTE`.

**Cause.** The two statements take no common lock. Each transaction describes tables in a deferred trigger, where it cannot see the other's work if that commits later. A table that a third transaction had locked was left to capture too, and served with the old label meanwhile.

**Fix.** A rename writes the new labels to the log, and a change of a composite type its fields. At the end of that transaction, and of any that describes a table, `Respellings` has each table whose description contradicts them copied again.

**Test.** `MigrationTest.aTypeThatChangesWhileAColumnIsGivenIt…` holds each side as a prepared transaction.

**Cost.** Such a table's feed starts anew. A resume forgets the renames, so a stale description that commits just after one is put right only when capture describes every table, which it does then.

**Tried to break it.** A field that went by `DROP DOMAIN … CASCADE` left `Respellings` with an old spelling, which cost needless copies. [That is fixed](values-that-ddl-changes-in-passing.md). The seeded migrations found nothing more.

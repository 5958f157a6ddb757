# A dump created an ICU collation without its rules

**Found by** a tester (a model) who read the fix that dumps collations.

**How it showed.** A collation with `rules = '&b < a'` was restored with no error, and the copy's `min` was `a` where the source's is `b`.

**Cause.** The mirror's catalog is that of PostgreSQL 15, which has no rules, so `pg_dump` does not ask for them.

**Fix.** Such a collation is left out of dumps, and `pg_dump --verbose` names it.

**Test.** `RareFormsIT.aDumpLeavesOutACollationWithRules`, which failed without the fix.

**Cost.** The collation must be created by hand before a restore.

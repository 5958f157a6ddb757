# A guard gave a null to a domain that takes none

**Found by** an independent tester (a model), on the fix of [optional filters](optional-filter-failed-when-off.md).

**How it showed.** `$1 = '' OR id = $1::positive` got `23502` while the filter was off, if the domain was `NOT NULL`. So did `code ~ '^[0-9]+$' AND code::positive > 5`.

**Cause.** A guarded cast gets a null in place of a value that PostgreSQL never casts. Only errors of class 22 were put to the companion for a second opinion.

**Fix.** Those of class 23 are too.

**Test.** A script of `CompanionIT`, which failed before.

**What stays.** Without the companion, the error stands.

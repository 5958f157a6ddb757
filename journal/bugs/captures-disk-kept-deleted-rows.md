# Capture's disk kept deleted rows without end

**Found by** reading (a model), against `tables.purge_within`.

**How it showed.** The rows that capture notes for tables with large values stayed until their room was needed. So did those that a crash had left, until the next such row.

**Cause.** `RecentValues` had no limit of age.

**Fix.** A published generation goes at half of `tables.purge_within`, and leftovers go at the first commit.

**Test.** `RecentValuesTest`.

**Cost.** By default, a row that is updated again after eleven days may be looked up in the mirror.

**Read, and found sound.** Every five seconds, apply deletes the keys of files that have left the mirror's state. Capture's index of rows holds only hashes.

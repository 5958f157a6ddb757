# A column that is held as text was read as garbage

**Found by** a tester (a model) of the clients.

**How it showed.** After one timestamp in the year 294276, `2020-01-01` in that column read as a day in 112012, and filters got `XX000`. So did a `numeric` that had held NaN and then became `bigint` or `double precision`.

**Cause.** Capture stores such a column as text under its type's name. Queries went by the name, and took the bytes for that type's own form.

**Fix.** Scans deliver it as text, and the query reads each value from that. `Relation.Attribute` has both types.

**Test.** `RareFormsIT.aColumnThatIsHeldAsTextKeepsItsType`, which failed without the fix.

**Cost.** Conditions on such a column skip no files. A query that reads the timestamp which is out of range gets `22008`.

**A new tester (a model) tried the code at `94f2e61d`.** The first case passes, and about 900 comparisons over 22 chains of type changes, held keys, joins and two time zones gave no wrong value in a table. Some later widenings of such a column blank its feed, and an out-of-range `timestamptz` gives `0A000`, not `22008`.

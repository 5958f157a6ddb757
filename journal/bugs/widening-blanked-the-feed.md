# A wider type turned the feed's older values to null

**Found by** a tester (a model) of the clients.

**How it showed.** After `numeric(10,2)` to `numeric`, `char(2)` to `char(3)`, `int` to `numeric` and the like, each older entry showed null in that column, by SQL and by Iceberg.

**Cause.** A column whose stored form or modifier changes gets a new id, and older files lack it.

**Fix.** Where the cast cannot fail or depend on a setting (`Widenings`), the column's attributes name its former type and a `Conversion`. A file that has only the former id is read through it, in `RowGroup`.
So scans, merges and Iceberg's rewriting all get the same values. The id still changes, since a `USING` may have given the table other values, and its indexes must be built again.

**Test.** `RareFormsIT.oldEntriesOfTheFeedKeepTheirValuesInAWiderType`, which failed without the fix.

**Cost.** Iceberg rewrites such files of a feed in memory until they expire, so a large one can get `FileIsTooLarge`. A filter on a column of text skips none of them. Entries from before a change that an earlier version saw stay null.

**What cannot be given.** An error would stop a follower for good, so these still show null, as the manual says:

- `timestamp` to `timestamptz` goes by the zone of the session that altered the table, which the log does not hold.
- A narrower or unrelated type, such as `int` to `numeric(10,2)`, was checked only against the rows that the table had then. An older entry may have no value in it.
- `json` to `jsonb`, floats and the types of extensions need the source's own functions.

A `USING` is never applied to older entries, since it may call anything.

**Tried to break it.** Twelve widenings in one statement kept their older values, also under filters. Iceberg and deletes were not tried.

# A wider type turned the feed's older values to null

**Found by** a tester (a model) of the clients.

**How it showed.** After `numeric(10,2)` to `numeric`, `char(2)` to `char(3)`, `int` to `numeric` and the like, each older entry showed null in that column, by SQL and by Iceberg.

**Cause.** A column whose stored form or modifier changes gets a new id, and older files lack it.

**Fix.** Where the cast cannot fail or depend on a setting (`Widenings`), the column's attributes name its former type and a `Conversion`. A file that has only the former id is read through it, in `RowGroup`.
So scans, merges and Iceberg's rewriting all get the same values. The id still changes, since a `USING` may have given the table other values, and its indexes must be built again.

A cast between `timestamp` and `timestamptz` goes by a time zone, which the event trigger adds to the table's description. `cast_zones` takes it from the session or from `AT TIME ZONE`, and gives none if the statement's text leaves a doubt.
A timestamp without a modifier counts as one of six digits.

**Test.** `RareFormsIT.oldEntriesOfTheFeedKeepTheirValuesInAWiderType` and `oldEntriesOfTheFeedFollowATimestampThatGainsOrLosesItsZone`, which failed without the fix.

**Cost.** Iceberg rewrites such files of a feed in memory until they expire, so a large one can get `FileIsTooLarge`. A filter on a column of text skips none of them. Entries from before a change that an earlier version saw stay null.

**What cannot be given.** These still show null (`RareFormsIT.oldEntriesOfTheFeedKeepAValueInAnUnrelatedType`). Two other ways were weighed, and not built: an error would stop a follower for good, and a new copy would lose the history of all columns.

- A `numeric` that is stored as text, such as `numeric(5,-2)`, may hold NaN, which one that is stored as a number cannot.
- A narrower or unrelated type, such as `int` to `numeric(10,2)`, was checked only against the rows that the table had then. An older entry may have no value in it.
- `json` to `jsonb`, floats and the types of extensions need the source's own functions.

Any other `USING` is never applied to older entries, since it may call anything.

**Why no fix gives all of them.** In the marked test an entry holds `'abc'`, and the column is now an `int`. A feed has one type for each column, so the entry has no value there, and the source never computed one for a row that was gone by then. These ways were weighed again from the code, and none was built:

- Failing a read of such an entry stops every replay that selects the column, until the entry expires.
- Converting the values that fit, such as a small `bigint` to `int`, leaves null for the rest, where it is harder to notice. Files are skipped by converted bounds and by their counts of nulls, which both hold only for a conversion that takes every value.
- Starting the feed anew is never wrong, but drops unread entries of all columns, deletes too, and makes the whole table unreadable during its copy.
- Showing the former column beside the new one would keep every value. It changes the columns of `SELECT *` for existing readers, and needs its own rules for exclusions and purging.

A replay still ends at the right rows, through the refill's updates.

**Tried to break it.** Twelve widenings in one statement kept their older values, also under filters. Iceberg and deletes were not tried.

**Other spellings.** A model that read the fix for time zones found that `USING CAST(c AS timestamptz)`, `pg_catalog.timestamptz` and a comment after the clause still gave null. `cast_zones` now knows them, and `RareFormsIT.andDoSoUnderOtherSpellingsOfTheCastButNoOtherExpression` checks that. A comment within the clause still gives null.

**A new tester (a model) tried the code at `8cc60f23`.** 33 chains of types on 99 tables, with deletes, defaults, changes within the DDL's transaction and a kill of capture and apply, matched PostgreSQL by SQL, bar two odd scales, and PyIceberg matched SQL (bar infinite and BC dates, which Python cannot hold). Feeds of 600,000 entries stayed right through both with `tables.purge_within=30s` and a later exclusion; the bucket was not searched for purged values. Widening a table that has no rows drops its whole feed.

**A new tester (a model) tried `0cdc3681`.** On 18, 17 session zones in both directions and 10 forms of USING, with 15 values each; partitioned, excluded, unlogged, temporary and oddly named tables; DO and SERIALIZABLE. No DDL failed and the tables were right. It [broke](early-times-became-infinity.md), also on 15: in Amsterdam, Stockholm, Oslo, CET and EST5EDT older entries before 1970 read `-infinity`. `USING CAST(c AS timestamptz)` and a POSIX zone with summer rules give null. The `@KnownBug` test became a stricter one; the widening test's `-infinity` row now ends in `timestamp(6)`, and is as strict.

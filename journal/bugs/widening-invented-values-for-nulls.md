# A wider type turned the feed's older nulls into zeros

**Found by** a tester (a model) of the clients. No release had it.

**How it showed.** A column was added with a default, set to null beside a delete, and widened. The old `update` then showed `0.0000`, `1970-01-01` or an empty string.

**Cause.** `nullWhereNoRow` replaced a vector's nulls with those of the deletes. That was right for a default, but a former column has nulls of its own.

**Fix.** It keeps both. SQL, Iceberg and the merging of feeds all go through it.

**Test.** `RareFormsIT.anOldNullOfTheFeedStaysOneInAWiderType`, which failed without the fix.

**Cost.** Entries that were merged meanwhile keep the invented value until they expire.

**A new tester (a model) tried the code at `94f2e61d`.** The first case passes. Nulls in five types stayed null in SQL and PyIceberg after a widening, after 40 more small commits (to provoke merges), and after a second widening.

# Types that compute otherwise in Iceberg kept their names

**Found by** independent testers (models), on Iceberg.

**How it showed.** `at = '10:00'` missed a `time` of 10:00:00, and the greatest label of an enum was the last in the alphabet. So it was with `jsonb`, arrays, ranges and collated text.

**Cause.** A pattern listed the types that differ, and all others passed as strings.

**Fix.** `LikeTypes` lists those that compute alike. Any other is `NAME_as_stored`. The manual's Spark example no longer asks for a moving catalog.

**Test.** `IcebergTypesIT`, with Spark and PyIceberg.

**Not chosen.** Iceberg's own `time`, which lacks 24:00:00 and which Spark's connector is not known to read.

**Cost.** Jobs must name such columns anew, among them all text of a database in `en_US.UTF-8`, unless `query.iceberg_text_order` is `bytes`.

# Iceberg's feed gave old deletes a later column's default

**Found by** a tester (a model) who tried clients and connectors against a real cluster.

**How it showed.** After a delete and then `ADD fee int DEFAULT 9`, that entry had `fee = 9` in Spark and PyIceberg, and NULL in SQL.

**Cause.** Engines apply a column's `initial-default` to every row of a file that lacks the column. SQL masks it on deletes.

**Fix.** A segment that lacks such a column, and whose bounds on `_op` admit a delete, is served rewritten with the same mask.

**Test.** `RareFormsIT.inIcebergsFeedAnOldDeleteLacksALaterColumnsDefault`.

**Cost.** Loading the feed reads those segments once, until they expire.

**Tried to break it.** Deletes, changed keys and truncations came before defaults of seven types, a dropped column and a renamed one. Spark and PyIceberg counted the same nulls as SQL.

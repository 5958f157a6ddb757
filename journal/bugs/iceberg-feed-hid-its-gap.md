# Through Iceberg, a feed's missing entries were simply absent

**Found by** reading (a model), and [at first left open](../what-cannot-be-told.md).

**How it showed.** `_position > last` answered without entries that had expired.

**Cause.** The catalog sees no filter.

**Fix.** The feed gets one more file, whose bounds cover the missing positions and times, and which fails when it is read. Its rows are all deleted, so no count comes from its metadata.

**Test.** `IcebergTypesIT`, with Spark and PyIceberg.

**Cost.** A read without a filter fails too, since an engine reads no file for a filter that it would not read without one. The error gives the filter to add.

**What stays.** Skipped positions get no such file: it would also stop the readers from before the skip, who have missed nothing.

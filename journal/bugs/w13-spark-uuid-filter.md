# W13: Spark found no row for `uuid_column = '…'`

**Found by** the search of 0.3.0, by models that read and ran it.

**Cause.** Parquet footers held the bounds of UUIDs in unsigned order. Iceberg's Java reader compares them as signed, and skipped row groups that matched.

**Fix.** New footers have no bounds for UUIDs. The mirror's own reads use the file's index, and lose nothing. Older files are served with those bounds removed (`Redaction`), and so are never signed for a read straight from the bucket.

**Tests.** Two cases of `ServedTablesTest`, which fail when the bounds are kept.

**Costs.** Files by earlier releases that have a `uuid` column pass through the query node until they are compacted. Each file with such a column costs one more request, for its footer.

The outside check `spark-uuid-filter-finds-nothing` holds.

**Tried to break it.** PyIceberg read a UUID with its top bit set from a table and its feed. With Spark only the outside check was run again, and it holds.

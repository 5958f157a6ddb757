# Spark silently got only some of a table's rows

**Found by** an independent tester (a model), reading parquet-java against the stored files.

**How it showed.** Of a table such as `(org int, id uuid PRIMARY KEY, active bool)`, Spark got a tenth of the rows, or none. It took no fault.

**Cause.** Files had the key's chunks first. parquet-java takes the first column's offset plus half of a row group's size for its middle, and no split reads a group whose middle is past the file's end. [Reading by column](../reading-by-column.md) assumed that this could not happen.

**Fix.** The first column now leads. A stored file with such a group is served through the query node, twice over, so that its length covers every middle.

**Rejected.** Rewriting those files at the upgrade: the answers would stay wrong until that ended.

**Test.** `ServedFilesTest`, with a file in 0.5.0's layout.

**Cost.** Loading a feed, or a table whose first column is no key column, reads each new file's index once. Affected files do not come straight from the bucket.

# A long text for null in `COPY` ended a query node

**Found by** an independent tester (a model), who tried to break the accounts of memory.

**How it showed.** `COPY … TO STDOUT (NULL '<1 MB>')` exhausted the heap, if the nulls came after the first 2,048 rows.

**Cause.** Later rows are encoded in whole batches, into buffers that are assumed to be about as large as the batch.

**Fix.** With a text for null of over 8 bytes, rows go one by one through the counted buffer, as binary arrays do.

**Test.** `RowGrowthTest`.

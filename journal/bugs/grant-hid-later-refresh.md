# A grant hid an unseen refresh later in its transaction

**Found by** reading the code (a model). It was a known issue without a test.

**How it showed.** After `GRANT` and an unannounced `REFRESH … CONCURRENTLY` in one transaction, the old rows were served until the view had been compared.

**Cause.** A view's stamp was the transaction that wrote its row in `pg_class`, which is the same for both statements.

**Fix.** The stamp has the row's address too. Each statement tells which it found and which it left, and a break in that chain has the view copied. The command's number would not do, since DDL that rolls back overwrites it.

**Test.** `HiddenDdlTest.ddlOnAMaterializedViewHidesNoRefreshLaterInItsTransaction`, which fails without the fix.

**Cost.** `VACUUM FULL` of `pg_class` moves the row, and costs a copy. A grant or rename no longer costs a comparison.

# A test assumed that a copy makes one file

**Found by** the project's own tests.

**How it showed.** `GrantsIT.theBucketIsOpenedOnly…` failed once on a busy machine: the table's first file was served through the query node, and not from the bucket.

**Cause.** Only a file of 1 MB or more comes from the bucket. The table's 80,000 rows came by its first copy, which apply may take in several rounds, each with a file of its own. That this happened in the failed run is inferred.

**Fix.** The same rows are now inserted by one commit, which no round divides. The assertions are unchanged.

**Checked** by a second tester (a model), by reading: it is as strict as before. No assertion, row or limit changed, and the setup still waits for the mirror. `large` now comes by the log, so no test here signs a file that a first copy wrote; none asserted that origin.

# An Iceberg engine that scans while it binds could mix positions

**Found by** a tester (a model) who read `Connection`.

**How it showed.** Over HTTP, a client that the catalog does not know loaded a table, read its file, and loaded it again after a commit. It got the next position, with no error. In one query that breaks D87. No real engine was seen to do it.

**Cause.** A move is safe because it refuses scans that are planned later. It cannot take back one that is planned already, and such a query's requests are the same as those of two queries.

**Fix.** Only PyIceberg and Iceberg's Java library get a catalog that moves. Any other is pinned when it opens, as all were in 0.3.0.

**Test.** `ServedTablesTest.onlyClientsThatAreKnownToLoadAllTablesBeforeTheyScanMove`, which failed without the fix.

**Cost.** Another client opens the catalog again for newer data, and gets `VersionExpired` after `tables.retention`.

**Left.** The headers do not tell Spark from another engine on the Java library, and a PyIceberg script chooses its own order. The manual tells both to load first, or to pin.

# An Iceberg client that scans between its loads could mix positions

**Found by** a tester (a model) who read `Connection`.

**How it showed.** A client loaded a table, read its file, and loaded it again after a commit. It got the next position, with no error.
0.3.0 promised one position for each connection, so a script or job that followed its manual could see an invoice without its shipment.

**Cause.** A move is safe because it refuses scans that are planned later. It cannot take back one that is planned already, and such a query's requests are the same as those of two queries.

**Fix.** Every catalog is pinned when it opens, as in 0.3.0, unless its client asks for `warehouse=moving`.

**Test.** `ServedTablesTest.aClientThatScansBetweenItsLoadsKeepsItsPositionUnlessItAskedToMove`, which failed without the fix. `IcebergIT` reads under traffic with the default settings of Spark and PyIceberg.

**Cost.** A long-running engine needs that option. Without it, `REFRESH TABLE` changes nothing, and `VersionExpired` comes after `tables.retention`.

**Failed try.** Pinning only unknown clients. The headers do not tell Spark from another program on the Java library, and a PyIceberg script chooses its own order.

**A new tester (a model) tried the code at `8cc60f23`.** Over HTTP, two unknown clients stayed at one position across commits, while those with PyIceberg's or the Java library's headers moved. No real third engine was tried.

**A new tester (a model) tried the code at `94f2e61d`.** Under traffic, PyIceberg with no `warehouse`, `pinned` or an unknown one kept one position across reloads until `VersionExpired`, and `moving` moved. Spark was not run. The changed tests are as strict or stricter (six clients for three; the others now use the default where they passed `pinned`).

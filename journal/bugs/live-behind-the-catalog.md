# `live` behind what the Iceberg catalog had shown

**Found by** a tester (a model) who read the fix of [W15](w15-live-behind-applied.md).

**How it showed.** In a test, not on a cluster: a version that arrived while the members' round travelled was shown by the catalog, and a later read of `live` on another node was behind it.

**Cause.** The catalog proved a read of `applied`, and then served the node's newest version in place of that read's.

**Fix.** It serves the read's own version (`MirrorFollower.readApplied`).

**Test.** `AgreedReadsTest.liveIsNeverBehindWhatTheCatalogHasShown`, which fails without the fix. The fix has no cost.

**Tried to break it.** PyIceberg loaded a table from two query nodes 409 times, under writes and short pauses of either node. A read of `live` on a random node followed each, and none was behind.

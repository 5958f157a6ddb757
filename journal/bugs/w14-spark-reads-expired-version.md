# W14: a busy Spark session read its first position for ever

**Found by** the search of 0.3.0, by models that read and ran it.

**Cause.** A version's expiry was checked only when its derived table was not in the cache, and each use kept it there.

**Fix.** `Versions.table` checks the version's age first, so every file of an expired version gets `VersionExpired`. The check before planning covered only manifests.

**Test.** `ServedTablesTest.aTableInConstantUseStillExpires`, which fails without that check.

**Costs.** A scan that outlasts `tables.retention` fails, even if its files still exist.

The outside check `spark-reads-expired-version` holds.

**Tried to break it.** Only the outside check was run again, and it holds.

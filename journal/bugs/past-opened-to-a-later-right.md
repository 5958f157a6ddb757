# A later right opened what had been dropped

**Found by** an independent tester (a model), on reads of the past.

**How it showed.** A dropped column or field was read through `SET ROLE` with a later membership, by a new role with a dropped one's name, after its column became `jsonb`, and in a feed that was granted later.

**Cause.** The former role was found by its name alone. A table with no outline of dropped fields counted as unchanged.

**Fix.** The former role must have the same oid, and the user must have been able to take it. A composite column whose type differs in `live` counts as changed.

**Test.** `AsOfIT.aLaterRightOpensNothingThatWasDroppedBeforeIt`.

**Behind a backlog.** A change of type that `live` had yet to reach went unseen, since outlines held no types. Each table now has an outline of its columns' types, and `MigratedRulesIT.norAFieldThatWasDroppedBeforeItsColumnGotAnotherType` covers that. The cost: after DDL on a table's columns, a user's read of its composite columns waits until `live` has that DDL.

[The feed](feed-showed-a-dropped-field.md) had another cause.

# `user grant` opened what had been dropped before it

**Found by** an independent tester (a model), on earlier positions.

**How it showed.** A secret column was dropped, and then its table was granted. `tidewater.as_of` showed the column. So it was with a dropped table under the grant of a schema, a dropped field, and a view's former text.

**Cause.** A read of a replaced definition needs the rights of its position, but only the source's rights had a past.

**Fix.** `user add` and `user grant` date their change by the metalog's position, in the key of an empty object beside it. `AccessStore.at` gives the list of a position, and `Coexistence` asks it whenever a read uses something that has since been replaced or dropped.

**Test.** `AsOfIT.aGrantHereOpensNothingThatWasDroppedBeforeIt`.

**Not chosen.** A field in the list: nodes of 0.5.0 would refuse it during an upgrade. The object's time: the store's clock is not the source's.

**Cost.** One more PUT for a grant. The first such read on a node asks the store.

**Limits.** A grant opens what `live` shows at that moment, also if capture has yet to read a drop. Iceberg serves `applied` as it is, to users who may read deleted rows anyway.

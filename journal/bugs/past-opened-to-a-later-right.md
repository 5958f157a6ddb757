# A later right opened what had been dropped

**Found by** an independent tester (a model), on reads of the past.

**How it showed.** A dropped column or field was read through `SET ROLE` with a later membership, by a new role with a dropped one's name, after its column became `jsonb`, and in a feed that was granted later.

**Cause.** The former role was found by its name alone. A table with no outline of dropped fields counted as unchanged.

**Fix.** The former role must have the same oid, and the user must have been able to take it. A composite column whose type differs in `live` counts as changed.

**Test.** `AsOfIT.aLaterRightOpensNothingThatWasDroppedBeforeIt`.

**Left,** without tests. The feed still shows the field: the check goes by the read's position, not by each entry's. Refusing by the time of the grant would close such columns for good. A change of type that `live` has yet to reach is not seen, since outlines hold no types.

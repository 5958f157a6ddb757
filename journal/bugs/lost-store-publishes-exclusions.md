# The recovery from a lost store published what was excluded

**Found by** a tester (a model) of the operator's tools.

**How it showed.** An excluded column and an excluded table had been renamed. The bucket was lost, and the operator ran `postgres uninstall` and `postgres install`, as the error said. Both were then mirrored, under "Healthy".

**Cause.** That procedure lost both records of what is withheld: the store's, and the database's. `install` takes the patterns on trust, and capture checked them only against a record.

**Fix.** The error now says to drop only the slot, which keeps the database's record. With a new store, capture also refuses a pattern that neither matches nor is in that record.

**Test.** `MistypedSettingsTest.whatWasExcludedAndRenamedStaysOutOfANewStore` has both ways, and fails without the fix.

**Left.** If both records and capture's folder are destroyed, and the old name is in use again, nothing tells this from a new mirror. The fix has no cost.

**Tried to break it.** On 15 and 18, a mirror made by 0.3.0 had its excluded column and table renamed, and its bucket emptied. The column was renamed once more, and the slot dropped as the error says. Nothing excluded appeared.

**Both records lost.** Capture now saves the record in its folder at each resume, in the form that `postgres uninstall` uses, and gives it back beside a new store. `LastingExclusionsTest.aRenamedColumnOutlastsTheLossOfBothRecords` failed before.

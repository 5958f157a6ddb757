# P9: an index's object that was cut short failed queries, and was never built again

**Found by** the search of 0.3.0, by models that read and ran it.

**Cause.** A range past an object's end was a permanent failure of the store, which neither readers nor merges took for damage.

**Fix.** The client throws `StoreException.PastTheEnd` for a 416 or a short reply, and `StoredRange`, through which named ranges are read, turns that into damage. So queries scan, and the run is built again. A data file that is cut short is called damaged too.

**Tests.** `IndexingTest.aRunThatWasCutShortIsBuiltAgainWhenItsMergeIsDue` fails without that. The contract of every store now asks for `PastTheEnd`.

The outside check `index-object-cut-short` holds.

**Tried to break it.** Every object of an indexed table over 200 kB was cut in half, and every smaller one deleted in another round. Scans were right once it had been copied again; no lookup by the index was compared. The outside check holds.

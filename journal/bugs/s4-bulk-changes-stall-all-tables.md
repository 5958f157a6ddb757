# S4: one statement held up all tables for minutes

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** After an update of 100,000 rows with large values, or a delete of 100,000 equal rows without a key, later commits waited for minutes.

**Cause.** The look-ahead saw only the queue. A streamed transaction waits in a spool, so each of its rows got a look into the mirror to itself, and so did each row of a table under copy.
The index of rows sought each content from id zero, over the tombstones of all equal rows before it.

**Fix.** `LookAhead` reads the spool that is being replayed, goes on past a relation's description, and takes up to 100,000 messages or 4 MB of keys: with keys in no order, a look reads most of the table anyway.
A copy uses it too, and looks 10,000 changes ahead in those that it has held. `RowIndex` remembers the next id for the last 100,000 contents.

**Tests.** In `BulkChangeTest`. Each failed without the fixes; the two for a copy were one test then. The outside checks `big-update-of-large-values-stalls` and `keyless-duplicates-quadratic` pass.

**A failed try.** That memory was first keyed by Guava's `HashCode`, whose hash is its first four bytes: here the table's id. Distinct rows then took quadratic time. The outside check found it, and the test now has such rows.

**Costs.** About 15 MB of heap once that many rows without a key have been deleted. With more contents than that in turn, a delete still steps over its own content's tombstones.

**Tried to break it.** A change of key behind such updates [ended capture for good](look-ahead-past-a-new-key.md), which is fixed. One transaction that updated and moved 20,000 rows with large values, and deleted equal rows around a rolled-back savepoint, arrived right. That took 32 s on a machine at a load of over 150. Both outside checks hold.

# A maintained total kept a row's old version

**Found by** the model that [checked the promises](../promise-checks.md).

**How it showed.** In a recorded run under faults (the built-in recorder, seed 2807), `count(*)` on one node's `applied` gave 88 rows for 87, at three positions in a row. Scans at those positions were right.

**Cause.** To subtract a changed row, a shape looks its key up in the recent files and then in the others. What counts as recent is shared by all reads of the table, and `live` and `applied` stand on different versions.
If it changed between the two searches, a file was in neither. That this race is what hit the run is inferred: it gives exactly that picture, and the run does not repeat.

**Fix.** `TableRows.lookUp` decides once which files are recent. The other users of that test only choose what to fetch ahead or cache.

**Test.** `ColdScanTest.aKeyIsFoundThoughItsFileBecomesRecentDuringTheSearch`.

**Cost.** None measured. No release had the bug.

**Tried to break it.** Four clients compared counts and sums on `live` and `applied` with their invariants, while rows were updated, deleted and inserted again. All 249 answers were right.
The node was overloaded, and only 10 came from shapes, so this says little about the race.

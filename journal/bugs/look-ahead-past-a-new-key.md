# The look-ahead ended capture at a change of key

**Found by** a tester (a model) who read the fix of [S4](s4-bulk-changes-stall-all-tables.md).

**How it showed.** One transaction updated rows with large values, gave their table another primary key, and changed that key's values. Capture failed with a `NullPointerException` at every resume, and all tables stood still.

**Cause.** The look-ahead read the later updates under the old key. Their old rows hold only the new key, so the old one was null.

**Fix.** It passes over keys that are not whole.

**Test.** `BulkChangeTest.theLookAheadPassesOverUpdatesUnderAnotherKey`, whole and streamed. Both failed on 15 and 18 without the fix.

**Tried to break it.** On 15 and 18, updates of rows with large values surrounded two changes of key, a key dropped and added, a key changed and rolled back, a retyped key, and a column added and dropped. The mirror went on and was right.

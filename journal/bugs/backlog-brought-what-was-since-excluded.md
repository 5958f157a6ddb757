# A backlog brought a column into the bucket that was excluded before capture ever saw it

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** `down`, add and fill a secret column, then `up` with its exclusion. That is the careful order, since an exclusion must match something. All its values were stored.

**Cause.** The backlog is decoded by descriptions that the event triggers wrote under the former settings.

**Fix.** Until a new choice is in force, `LateExclusions` asks the database about each table or column that a description adds. If it is excluded by now, the table awaits a copy, and its changes go nowhere.

**Test.** `AllowListTest.whatWasAddedAndThenExcludedWhileCaptureWasDownNeverReachesTheMirror` fails without it.

**Cost.** That table is copied again.

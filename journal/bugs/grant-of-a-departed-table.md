# The grant of a dropped or unlogged table opened an own view

**Found by** an independent tester (a model), on the upgrade from 0.5.0.

**How it showed.** A user who had been granted a table read an own view with that table's id.

**Cause.** [The parting of ids](own-view-shared-a-tables-id.md) looked only at the tables that were in the mirror.

**Fix.** If any id of capture has reached the range of own ids, all own objects move once, and each grant in the range ends unless it is known to be safe. Safe are the ids of new copies, and the first view's id with as many after it as capture then had tables.

**Test.** `SharedIdsTest.theGrantOfATableThatHasLeftOpensNoViewAndTheReverse`.

**Not chosen.** Ending every grant in the range. It would also cover a table that was made while the slot was lost, got one of the copy's first ids, and was dropped. But it would end the grants of all views from before the copy.

**Cost.** In such a cluster, some grants of own views must be given again. The log names them.

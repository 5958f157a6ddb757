# A `TRUNCATE` under `session_replication_role = replica` went unrecorded

**Found by** an independent tester (a model), trying to break the fixes for unseen DDL. No release had the trigger.

**How it showed.** Such a truncation still hid that its partition had been unlogged. Beside an ordinary one, it closed the table for no reason.

**Cause and fix.** The trigger that records truncations was not enabled `ALWAYS`. Now it is.

**Test.** The case `replicated` of `HiddenDdlTest.theTruncationOfAPartitionDoesNotHideThatItWasUnlogged` fails without it.

# `uninstall` made the application's DDL fail

**Found by** an independent tester (a model), on the operator's tools under traffic.

**How it showed.** `CREATE TEMP TABLE` and `REFRESH MATERIALIZED VIEW` failed with errors that named Tidewater's tables.

**Cause.** One transaction dropped the event triggers and their schema. A trigger that had already fired waited for its locks, and then found its tables gone.

**Fix.** Three steps: silence the triggers, wait for the transactions that were open then, and drop the schema.

**Test.** `InstallationTest.ddlThatRunsDuringAnUninstallSucceeds` fails without it.

**Cost.** An idle transaction delays the last step, and the command names its process. The slot and the guards are gone by then, so writes are free.

**Left.** A role that does not own the event triggers can drop them only with their function. DDL that looks a trigger up in that very instant could still fail.

# A role's long setting reached its policy as `(unknown)`

**Found by** an independent tester (a model), who compared sessions with PostgreSQL.

**How it showed.** A policy hid the tenants that a setting listed. With 300 UUIDs in the role's default it showed all of them, and `SET` refused such a list.

**Cause.** A default that failed its check, here a limit of 10,000 characters, was replaced by a marker. `current_setting` handed that out as a value.

**Fix.** Queries read settings through `SessionSettings.known`, which fails for a value that is not known. The application's inherited values have no limit, and those that it sets have one limit in all.

**Test.** Dialogues under "Settings" in `SessionsIT`, which failed before.

**Cost.** A savepoint can keep a large value alive, so each is now charged for the settings that it keeps.

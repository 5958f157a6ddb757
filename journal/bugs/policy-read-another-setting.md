# Policies read other settings than at the source

**Found by** an independent tester (a model), who compared sessions with PostgreSQL.

**How it showed.** `SET app.tenant = 0042` named tenant `0042`, not `42`. A role's `application_name` and `row_security` were passed over. Policies saw the mirror's `server_version_num` and `is_superuser`, and null for settings that only PostgreSQL has.

**Cause.** `SET` had a looser grammar than PostgreSQL's, only a list of a role's settings was inherited, and `current_setting(name, true)` turned every error into null. `SHOW`, queries and the companion each had their own idea of which settings exist.

**Fix.** `SessionSettings` is the one owner, also of computed values. A session inherits its role's settings with two exceptions. A view, function or policy reads through `SourceSettings`, which refuses what is not known to equal the source's.

**Test.** Dialogues under "Settings" in `SessionsIT`, which failed before.

**Not done.** Inheriting `default_transaction_read_only` would stop read-only roles from keeping own views. Giving the database's settings to users without a role would show them secrets, so only views and policies get those. A second tester (a model) found that the companion then read null. It now refuses them.

An application's setting in `postgresql.conf` read as null too. Capture now lists those from `pg_file_settings`, with only short values, since keys are kept there. It also [asks for the names that policies use](setting-of-the-server-read-as-missing.md).

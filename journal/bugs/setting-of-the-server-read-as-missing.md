# A setting of the server read as missing in a policy

**Found by** an independent tester (a model), who compared sessions with PostgreSQL.

**How it showed.** With `app.closed = on` in `postgresql.conf`, `current_setting('app.closed', true)` was null in the mirror, so a policy could open.

**Cause.** Only `pg_file_settings` lists such settings, and an ordinary role may not read it. It lacks those of the command line too.

**Fix.** `NamedSettings` polls the literals with a dot in policies, views and functions, and a new connection asks the server for those. It reads stored trees as bytes, so it locks no table.

**Test.** `SessionDefaultsIT.aSettingOfFilesThatCaptureCannotReadIsNotTakenForMissing`.

**Cost.** One more polled query, which rests twenty times as long as it works.

**Computed names.** If a reader of settings has a prefix such as `'app.'`, each literal word is tried after it. `AccessRecordTest.aSettingOfTheServerIsKnownThoughAHelperPutsItsPrefixOn` failed before.

**Still open.** PostgreSQL lists such settings nowhere, and only answers by name. So a name that is computed otherwise is never asked for, and a new one only at the next poll. Refusing every name that has not been asked for would close each new policy for seconds, and computed names for good.

**Expected to fail.** `AccessRecordTest.aSettingOfTheServerIsKnownThoughItsNameIsComputed`.

# A policy could take a setting of `postgresql.conf` for missing

**Cause.** Without `pg_file_settings`, capture asks the server only for names that definitions spell out. Any other name counted as missing, so a policy such as `current_setting('app.' || x, true) IS NULL OR …` opened.

**Fix.** Capture stores which names it has asked for, as digests, since they come from texts that may hold excluded values. A definition that reads another name gets `0A000` unless the session has a value for it. That covers a setting after `RESET`, and the companion.

**Tests.** `AccessRecordTest.onlyASettingThatWasAskedForCountsAsMissing`, `SourceSettingsTest`.

**Left.** With `pg_file_settings`, the list counts as whole. A setting on the server's command line is not in it, and is found only by its literal name. Demanding a literal name of every cluster would refuse each new policy for some seconds.

**Closed later.** The server keeps its command line in `postmaster.opts`. The list now counts as whole only if capture may read that file, and it names no setting that `pg_settings` lacks. A role with `pg_file_settings` alone is treated like one without.
`AccessRecordTest.aSettingOfTheCommandLineIsNotTakenForMissing` has three spellings of the option.

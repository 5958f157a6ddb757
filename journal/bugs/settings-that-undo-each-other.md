# A long retention kept deleted rows past the time to purge

**How it showed.** With `tables.retention = 400d` and `tables.purge_within = 60s`, `as_of` still read a deleted row after 130 s.

**Cause.** Each setting was checked alone.

**Fix.** `SettingConflicts` refuses a retention or an `apply.interval` of over a third of the time to purge, which is what rewriting leaves of it. It also refuses caches that exceed a given `query.heap`.

A long feed defeats purging too. But the manual has always given the feed its own time, and refusing `changes.retention = 30d` beside the default would stop such clusters at the upgrade. So that pair is refused only if `tables.purge_within` is set.
Shortening the retention silently was the other option, and would have broken the other promise.

**Test.** `ConfigFileTest`.

# Early times became infinity in the feed

**Found by** a tester (a model) who read [the fix for time zones](widening-blanked-the-feed.md). No release had it.

**How it showed.** After `timestamp` became `timestamptz` in a session of `Europe/Amsterdam`, older entries with a time before 1970 read `-infinity`.

**Cause.** The conversion took the refusal of such a zone's early history for a value out of range.

**Fix.** `Widenings` gives no conversion for these zones, so all their older entries show null, as the manual says. A null for the early values alone was not built: a file's counts of nulls would no longer hold.

**Test.** `RareFormsIT.aZoneWhoseEarlyHistoryIsUnknownInventsNoOldEntry`.

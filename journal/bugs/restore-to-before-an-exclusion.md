# A restore to before an excluded column existed stopped capture

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A column was added and excluded, and PostgreSQL was restored to before both. Capture stopped with "names 't.ssn', which the database does not have", which invites removing the exclusion.

**Cause.** Only the restored database was asked whether a pattern had been set before. The same held for `source.exclude_tables` and `source.tables`, and for the check in `up`.

**Fix.** The mirror's record of exclusions now has the settings too, and a pattern in it needs no match. While capture is down, `up` leaves the patterns that are already in the cluster's file to capture.

**Test.** `HistoryTest.aRestoreToBeforeWhatThePatternsNameIsFollowedAndKeepsThem`.

**A first fix that fell short** left `postgres install` refusing such a pattern of `source.tables`. It now asks the store before it refuses, which `PostgresIT` checks.

**Cost.** If a pattern is mistyped in the file while capture is down, `up` fails with capture's refusal after its usual wait, and not at once.

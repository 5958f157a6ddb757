# A wrong row in a large table stayed for good

**Found by** an independent tester (a model), reading the manual against the promises, and by the losses of large transactions that the audit never mended.

**How it showed.** Samples find one wrong row in a large table only by chance, and never a surplus row in one without a key. `verify` passed a table with other names or types, and said nothing of tables out of reach.

**Fix.** `AuditSchedule` marks every table as unproven once in each `source.audit_period`, and when it finds a catalog of 0.5.0 or earlier. `Recheck` then compares their digests. The period's start is an attribute of the database, so the format is unchanged and it commits with the list of tables.
`verify` compares names and types, and exits 2 if a table is out of reach.

Two things had to change with it. Closed tables got a thread of their own, or one would have waited behind hours of routine work. And a verdict now outlasts later DDL, or a large table that gets a partition every hour would have been compared without end.

**Tests.** `AuditTest.afterAnUpgradeEveryRowIsComparedOnce` and `everyRowIsComparedOnceInEachPeriodAndNotAtEachRestart` fail without the schedule. `trafficAndMigrationsRaiseNoAlarm` now compares everything each second. `SourceDigestsTest.equalValuesUnderOtherNamesOrTypesDiffer` has the columns.

**Not chosen.** Comparing ranges of keys would shorten the snapshots. But it cannot serve a table without a key, and a dense range would hold its table's lock far longer than a piece of 4 MB does.

**Cost.** One read of every table a week on both sides. Vacuum is held back for as long as one table takes, which is hours for billions of rows. An attached table that awaits its turn is copied, where its rows would have been moved.

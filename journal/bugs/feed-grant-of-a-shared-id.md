# A grant of a feed outlived the parting of shared ids

**Found by** an independent tester (a model), on upgrades.

**How it showed.** A mirror of 0.5.0 had given one id to an own view and to a table. A user who had been granted that view with `--feeds` still read the table's feed after the upgrade.

**Cause.** `SharedIds` ended such grants of tables, and passed those of feeds on.

**Fix.** Both follow the same rule, and both are logged.

**Test.** `SharedIdsTest.aGrantOfAFeedThatMayMeanEitherEndsToo`, which failed before.

**Cost.** None.

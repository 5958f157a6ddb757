# The built-in source took any token for the text of an argument

**Found by** an independent tester (a model), on restores.

**How it showed.** `set_config('a.b', NULL, false)` set the text `null`. A parameter would have set its own number.

**Cause.** `DriverQueries` read each argument's text, whatever its kind.

**Fix.** It takes strings, `NULL`, `true` and `false` where they belong. Anything else gets `0A000`.

**Test.** `TransactionTest.setConfigResetsForANullAndRefusesWhatIsNoPlainArgument`.

# An optional filter failed while it was off

**Found by** an independent tester (a model), on dashboards' queries.

**How it showed.** `$1 = '' OR id = $1::int` got `22P02` for an empty parameter, and `$1 > 0 AND n > 100 / $1` got `22012` for zero.

**Cause.** What depends only on parameters is computed before the run, whatever test stands before it. Such an error was not put to the companion either.

**Fix.** An earlier test of the same parameter guards it, as one of the same column does. After any other test that needs no row, the error is doubted.

**Failed try.** Leaving out the guards that could fail themselves left out `$1 > 0` too, since a literal is read from text there. The first doubt was raised in the router, which such an error never reaches.

**Tests.** The `PREPARE p` cases of `SessionStepsTest`, and `CompanionTest.aFilterThatAnotherParameterTurnsOffDoesNotFail`. All failed before.

**Cost.** None was measured.

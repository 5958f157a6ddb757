# A quoted body used a row without its excluded column

**Found by** an independent tester (a model), who read the code and aimed at it on a real cluster.

**How it showed.** `SELECT count(*) FROM cards p WHERE p IS NOT NULL` counted a row whose excluded column is null. The body was also stored, with its literals.

**Cause.** Quoted bodies were searched only for excluded names.

**Fix.** The source also searches their tokens for a star, `TABLE`, `NATURAL`, a list of aliases, and a name of the row that no dot follows. Such a body is not stored, so neither the dialect nor the companion runs it.
PostgreSQL keeps no parsed form of a quoted body, so the search errs towards refusing.

**Test.** `FunctionDescriptionTest.aQuotedBodyThatUsesAWholeRowWithAnExcludedColumnStaysOut`.

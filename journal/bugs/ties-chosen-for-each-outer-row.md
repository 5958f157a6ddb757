# A subquery over a shared `WITH` query chose among ties for each outer row

**Found by** a tester (a model).

**How it showed.** Within `EXISTS`, `row_number() OVER (PARTITION BY customer_id ORDER BY day DESC)` over a `WITH` query that was read twice kept 14 orders of 9 customers, where each of 20 has one. Limits did the same.

**Cause.** Within a correlated subquery the engine takes all that reads a materialized table for correlated. It ran the step for each outer value, and each run broke ties its own way.

**Fix.** Such a step becomes a table at the head of the statement, if it reads no outer row and ties can show in it (`CommonTables.wouldChooseAnew`).

**Test.** `DifferentialTest.aStepOverASharedTableChoosesOnceForAllOuterRows`.

**Cost.** The step's rows are held, and the engine no longer moves outer conditions into it.

This fix has had no independent try at breaking it.

# An `oidvector` was ordered as an array

**Found by** a tester (a model) who compared answers with PostgreSQL's.

**How it showed.** `'10'::oidvector < '9 1'` was false.

**Cause.** This one type compares lengths before elements.

**Fix.** Its key for ordering begins with its length. There is no cost.

**Test.** `RareFormsIT.aShorterOidvectorComesFirst`, which failed without the fix.

**A tester (a model) who read this fix** found that `min` and `max` took the new order too, where PostgreSQL has only those of arrays. They use the array's key again (`DifferentialTest.theExtremesOfOidvectorsAreThoseOfArrays`).

**Left at the time.** A cast to `oid[]` compared otherwise than in PostgreSQL. That is [mended](array-from-a-vector.md).

**A new tester (a model) tried the code at `94f2e61d`.** The first case passes; 47 stored expressions under a writer's odd settings on 15 and 18, and 29 virtual ones on 18, were right or refused. A stored `ltree::text` is now refused needlessly, and `max(oidvector)` differs from the source's. Existing cases only gained lines.

# An `oidvector` was ordered as an array

**Found by** a tester (a model) who compared answers with PostgreSQL's.

**How it showed.** `'10'::oidvector < '9 1'` was false.

**Cause.** This one type compares lengths before elements.

**Fix.** Its key for ordering begins with its length. There is no cost.

**Test.** `RareFormsIT.aShorterOidvectorComesFirst`, which failed without the fix.

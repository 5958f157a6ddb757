# `unnest(a) IN ('x', n)` was answered

**Found by** a tester (a model) who read the fix of [a set beside a null](set-beside-null-keeps-its-rows.md).

**How it showed.** The query gave rows, where PostgreSQL raises `42804`.

**Cause.** PostgreSQL allows a set in `IN` only where it compares with an array, which it makes of two or more candidates that read none of their query's columns. We allowed it in any list of two or more.

**Fix.** `PredicateAnalyzer` divides the candidates as PostgreSQL does, and rejects a set in a comparison that stands alone.

**Tests.** Four lines of `corpus/errors.sql`. Three of `corpus/mended.sql` hold the forms that PostgreSQL answers.

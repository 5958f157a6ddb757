# `string_agg(tag ORDER BY tag)` of `citext` ignored case

**Found by** an independent tester (a model), who read the code and aimed at it on a real cluster.

**How it showed.** It gave `apple Pear` where the source gave `Pear apple`.

**Cause.** PostgreSQL matches the sort key to the argument despite its implicit cast, and so sorts text.

**Fix.** So does the dialect, where it adds that cast.

**A failed try.** The first fix compared finished sort keys, and that of `citext` is `lower` of it. A second tester (a model) found that `ORDER BY lower(tag)` then sorted by case. The keys are now compared as written.

**Test.** `RoutesFuzzIT`, by `people.grammar`. Its fixed seed misses the failed try, which `RareFormsIT.stringAggSortsCitextByCaseOnlyIfItsKeyIsTheArgumentItself` has.

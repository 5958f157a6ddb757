# A row's text kept the collation of its fields

**Found by** an independent tester (a model), who read the code and aimed at it on a real cluster.

**How it showed.** `u::text <> s::text` missed rows that differ only in case.

**Cause.** The text was built from the fields' texts, and took their collation.

**Fix.** It has the default one.

**Test.** `RoutesFuzzIT`, by `people.grammar`.

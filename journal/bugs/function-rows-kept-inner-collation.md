# A function's rows kept the collations of its body

**Found by** an independent tester (a model), who read the code and aimed at it on a real cluster.

**How it showed.** `WHERE login = …` ignored case for a function that returns `TABLE (login text)`.

**Cause.** Only a single value was given the collation of the result.

**Fix.** A field has its declared collation. Where PostgreSQL may inline the function, or the collation comes from a domain or an argument, the companion answers.

**Test.** `RoutesFuzzIT`, by `people.grammar`.

**Failed try.** Always taking the declared collation gave 78 differences in 1,200 answers. Once PostgreSQL has inlined a function, it compares by the declared collation but sorts and groups by the body's.

**`SETOF` a view** kept the body's collations at first, since those of a view's columns are not mirrored. They are now derived from its query, and the call is refused if that cannot be translated.
`FunctionsIT.aViewsRowsThatAFunctionMakesHaveThatViewsCollations` was the known bug's test. It now waits until its new collation is known, which had made it fail too.

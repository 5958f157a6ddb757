# A `char(n)` kept its padding as `citext`

**Found by** an independent tester (a model), who read the code and aimed at it on a real cluster.

**How it showed.** A join on `code::citext` found nothing.

**Cause.** The cast only relabelled the value, where the extension's trims it.

**Fix.** It goes by way of `text`.

**Test.** `RoutesFuzzIT`, by `people.grammar`.

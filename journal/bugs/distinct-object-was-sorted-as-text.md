# `json_object_agg(DISTINCT …)` took its rows in the order of their texts

**Found by** an independent tester (a model), who read the code and aimed at it on a real cluster.

**How it showed.** A `jsonb` had the value 9 where the source had 12.

**Cause.** It was a `string_agg(DISTINCT …)` of the printed members.

**Fix.** It collects distinct pairs in their own types. Any order but the ascending one goes to the companion.

**Test.** `RoutesFuzzIT`, by `people.grammar`.

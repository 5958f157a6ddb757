# A row went to the overload of another table

**Found by** an independent tester (a model), who read the code and aimed at it on a real cluster.

**How it showed.** `kind(i)` for an invoice ran `kind(credits)` in place of `kind(anyelement)`, also within a policy.

**Cause.** The dialect knows a row by its fields alone, and the two tables have the same.

**Fix.** It no longer chooses where a row fits several overloads and one of them names a type of rows. The companion then does, and a policy is refused.

**Test.** `age_of_trips` in `FunctionsIT`.

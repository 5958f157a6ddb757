# `max_staleness` was ignored when it was set inside a `REPEATABLE READ` block

**Found by** an independent tester (a model), on sessions.

**How it showed.** After the block's first query, a new limit changed nothing.

**Cause.** The limit was checked only when a read took its position.

**Fix.** A stricter limit than the block began with gets `55000`, as a late `as_of` does.

**Test.** `ReadsTest.aLimitOfStalenessThatComesAfterABlocksFirstQueryIsNotIgnored`.

# A filter outside a running total of floats was applied below it

**Found by** a tester (a model) who filtered a view with `sum(km) OVER (… ORDER BY day)` by `day`.

**How it showed.** The total began at the filter: 980 where PostgreSQL gives 24,500. So it did under a join, for cumulative `avg` and `stddev`, and for every other window of the same `SELECT`. `numeric` was right.

**Cause.** The step that adds floats in PostgreSQL's order passes its input's slots on beside the windows. `Pushdown` knew a column by its slot alone, so a condition after the windows looked like one before them.

**Fix.** `WindowedSlots` gives each slot that any select passes beside a window a stand-in for the later steps. Knowledge flows from the slot to its stand-in, and never back.

**Test.** Five new cases of `PushdownTest.aConditionThatWouldChangeTheAnswerDoesNot`, of which four failed before, and four queries in `corpus/mended.sql`. The tester's 22 cases hold.

**Cost.** A filter on the window's own partition no longer reaches the scan below such a total. Put it inside the subquery.

**The try to break it.** None of a tester's (a model's) 1,514 generated queries differed.

# P7: totals of a table under copy get an internal error

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** `count(*)`, `sum`, `min` and `max` of a table that was being copied got `XX000`, where other reads got `55000`.

**Cause.** `SpreadTotals` planned its scan outside the code that gives a failed read its SQLSTATE.

**Fix.** It had gone before this work began: `QueryRunner` now does that around every shortcut.

**Test.** `ShapeLimitsTest.totalsOfATableUnderCopy…` keeps it so. It was never seen to fail.

**The outside check** `count-during-copy-is-internal-error` holds in three of its four cases, and the fourth asks for the wrong thing. It starts the copy by rewriting one column, and such a copy now
closes only that column. `count(*)` reads none, and gave the source's 400,000. The project's test closes the whole table, and demands `55000` for `count(*)`.

**Tried to break it.** On a real cluster, rows were inserted and deleted during the copy. While one rewritten column was copied, `count(*)` and totals of other columns equalled the source's in all 12 rounds, and what read that column got `55000`. While a rewritten key was copied, all seven queries got `55000` in all 15 rounds. None got `XX000`. So a second model agrees that the outside check's fourth case, which still fails, asks for an error where the answer is right.

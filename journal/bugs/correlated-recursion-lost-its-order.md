# A correlated recursion gave the root for the nearest ancestor

**Found by** a tester (a model) of the dialect.

**How it showed.** `(WITH RECURSIVE up AS (…) SELECT id FROM up LIMIT 1)`, started from an outer row, gave the root. PostgreSQL yields a recursion's rows round by round, and gives the nearest.

**Cause.** The engine computes the recursion for all outer rows at once, and then picks any row of each.

**Fix.** A `UNION ALL` recursion whose first term reads an outer row gets a hidden number of the round (`RoundNumbers`), which is its known order for `LIMIT`, arrays and the like.

**Test.** Five queries in `ordinary.sql`.

**Cost.** One integer for each row, and a sort where the order shows.

**Left.** A number would keep a `UNION` from dropping a row that came before, and so from ending on a cycle. Other recursions are left unsorted, since a sort would wait for the end of an endless one. The manual lists these among the answers that can vary. That is [since mended](orders-and-parameters-that-differed.md).

**Tried to break it.** 24 more correlated recursions agreed, also under `nullif`, `CASE` and `to_json`.

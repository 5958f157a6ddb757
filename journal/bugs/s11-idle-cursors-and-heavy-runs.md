# S11: queries wait behind idle cursors, or behind heavy runs of their statement

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** One user's open cursors made another's heavy query fail with `53200` for as long as they stayed open. And heavy runs of a statement kept a quick run of it waiting.

**Causes.** A result that is read in part keeps its hash tables in the heavy lane, and nothing took them back.
A statement that could have a shape let only a few runs reach the engine, and runs that queued for the heavy lane kept those places.

**Fixes.** When a heavy query runs out of memory, `PausedResults` ends other users' results that have paused for 2 s, largest holder first, until they hold a quarter of the lane. The query then starts again.
DuckDB does not say what one query holds, so it goes by how much the lane grew while each started, and by the lane's total when nothing else runs.

A run gives up its place once it goes to the heavy lane or waits for an equal query. While it queues there it returns to the shape if that becomes ready, which is what the places were for.

**Tests.** `QueryEngineTest.pausedResultsGiveWay…` and `ShapeLimitsTest.slowRunsOfAStatement…`. Both failed with their fix switched off.

**Outside checks.** `idle-cursors-starve-others` and `quick-run-waits-for-heavy-ones` held.

**Costs.** A paused cursor on a large join can be ended, with `53200`, also by a query that would have failed anyway. A user's own cursors are never ended for their own query.
Each heavy query first measures the lane, with one small query.

**Tried to break it.** Both outside checks held again. Paused cursors that were cancelled, cut off or rolled back among 60 clients left no memory counted. Those clients were all one user.

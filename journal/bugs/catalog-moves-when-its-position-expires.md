# The manual left out one case in which an Iceberg catalog moves

**Found by** the model that [checked the promises](../promise-checks.md).

**How it showed.** With `tables.retention` at 12 s and all nodes paused for 18 s, a table that was loaded for the first time stood at a newer position than two that had been read before. Each answer was right for its position.

**Cause.** The earlier position had expired, so `Connection.load` moved on, as it does after 5 minutes. The manual named only those minutes and the client's silence.

**Fix.** The manual names the case. The code is unchanged, and there is no new test: an expired position cannot be served, and the tables that were loaded at it are refused from then on. A pinned catalog gives an error in place of the move.

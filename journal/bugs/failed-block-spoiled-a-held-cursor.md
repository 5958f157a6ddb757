# A failed block spoiled a held cursor

**Found by** a model that narrowed the tolerances of `SessionsIT` and ran more of its seeds (seed 92). It was never released.

**How it showed.** A `FETCH` from a cursor `WITH HOLD` was suspended in a portal when another statement failed the block. After the rollback, the cursor gave `55000`.

**Cause.** Since a failed block keeps its portals, each was marked as failed, and with it the cursor that it read from.

**Fix.** Only the portal whose own run failed passes that on to its cursor.

**Test.** A dialogue of `SessionsIT`.

**Cost.** None.

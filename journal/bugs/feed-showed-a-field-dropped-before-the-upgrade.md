# A feed showed a field that was dropped before the upgrade

**Found by** a model, as what [an earlier fix](feed-showed-a-dropped-field.md) left, and then seen on a cluster that was upgraded from 0.5.0.

**How it showed.** `ALTER TYPE … DROP ATTRIBUTE` ran under 0.5.0. After the upgrade, older entries still had the field's values, for up to `changes.retention`.

**Cause.** 0.5.0 left no record of the drop, so nothing told those entries from later ones.

**Fix.** The upgrade keeps its own time in the source. A column whose type has a dropped field at any depth is described with that time, and its values in earlier entries give `22000`, by SQL and through Iceberg. It holds once capture has described the table, which it does at each start.

**Not chosen.** Counting a value's fields misses a drop together with an addition. Treating the upgrade as a change of type would close the column for a refill, and give each row an entry.

**Cost.** Such values are withheld even if the field went long before. A reader of such a column who is behind at the upgrade must leave it out, or read the table again. New mirrors and other columns are not touched.

**What stays.** The mark goes if the column takes another type, such as `text`, or with `postgres uninstall`.

**Test.** `FeedTest.entriesFromBeforeAnUpgradeAreWithheldWhereATypeHasLostAField`.

**Two more cases stay open,** as a new tester (a model) showed with the real 0.5.0. `Exactness.flaws` spares a `delete`, though it carries the key. And a definition from before the upgrade, which `as_of` can reach, lacks the mark. No fix was tried, and they have no test, since they need an older release to write the feed.

# A feed showed a field that was dropped before the upgrade

**Found by** a model, as what [an earlier fix](feed-showed-a-dropped-field.md) left, and then seen on a cluster that was upgraded from 0.5.0.

**How it showed.** `ALTER TYPE … DROP ATTRIBUTE` ran under 0.5.0. After the upgrade, older entries still had the field's values, for up to `changes.retention`.

**Cause.** 0.5.0 left no record of the drop, so nothing told those entries from later ones.

**Fix.** The upgrade keeps its own time in the source. A column whose type has a dropped field at any depth is described with that time, and its values in earlier entries give `22000`, by SQL and through Iceberg. It holds once capture has described the table, which it does at each start.

**Not chosen.** Counting a value's fields misses a drop together with an addition. Treating the upgrade as a change of type would close the column for a refill, and give each row an entry.

**Cost.** Such values are withheld even if the field went long before. A reader of such a column who is behind at the upgrade must leave it out, or read the table again. New mirrors and other columns are not touched.

**Test.** `FeedTest.entriesFromBeforeAnUpgradeAreWithheldWhereATypeHasLostAField`.

**Four more cases,** two of which a new tester (a model) showed with the real 0.5.0: the key of a `delete`, `as_of` a position before the upgrade, a change of type, and an uninstall. The mark was only on the present column, and its absence meant trust.

**Now absence means doubt** (`DroppedFields`). Every column that holds a composite has a mark, which stays with its values through a change of type or a new copy. Values that were left behind without one are withheld if they look like a row. A past definition without one counts only if the present has the very column, with no doubt on it. Deletes are no longer spared.

**Not chosen.** Taking the time of every install for the mark is shorter, but a new mirror would then depend on two clocks agreeing.

**Cost.** A composite that never lost a field is withheld too if 0.5.0 retyped its column, or if the upgrade began with a new copy. So is an open range that 0.5.0 retyped, if it has no codec. The tester's script has to wait for capture's description, which came 0.2 s after its first commit.

**Tests.** `DroppedFieldsTest` and `FeedHistoryIT.thePastOfAnEarlierReleaseShowsNoFieldThatMayHaveBeenDropped` stand in for 0.5.0 by taking the mark out of the description. All four cases were also run on clusters upgraded from the real 0.5.0.

**What a tester (a model) found in that fix.** `applied` still showed the field while apply was behind the upgrade, since it has the descriptions of its own position. It now gets the check of `as_of`; only the tester's script shows that, on a real upgrade. And that check took an array of a domain, or a range, for a type with fields: `FeedHistoryIT.thePastOfATypeWithoutFieldsIsServed`. The first mend left out domains that the mirror cannot cast to, as the next tester (a model) showed. A multirange still counts as one.

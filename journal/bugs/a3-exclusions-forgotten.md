# A3: excluded values were published

**Found by** the search of 0.3.0, by models that read and ran it.

| how it showed | cause | fix | test |
|---|---|---|---|
| A renamed column appeared once its table's guard or comment was gone. | The comment was the only record. | Before `DROP TRIGGER`, `CREATE TRIGGER` and `COMMENT` the notes in question are saved, and what was lost is put back in the same statement. The schema keeps a second record. | `aRenamedColumnOutlastsItsGuard` |
| Renamed and withheld columns appeared after `uninstall` and `install`. `status` listed only 20, and did not say so. | The record was only in the database. | Capture keeps it among the mirror's attributes, and gives it back at each resume, before any table is described. Lists say how many more there are. | `allOutlastsUninstalling` |
| `postgres install` refused a pattern whose column had been renamed. Taking the pattern out then let out all that it withheld. | A new installation took every pattern for new. | Capture judges them, by the mirror's record. | `allOutlastsUninstalling`, `inAnotherDatabaseAColumnIsFoundByItsName` |
| A table's excluded column appeared once the table was attached to a parent whose column of that name was mirrored. | Only the parent's columns were judged. | The parent's column is withheld from then on. | `aColumnStaysOutWhenItsTableBecomesAPartition` |
| The first of two `--set` for one key was dropped. | They went into a map. | A repeated key is refused. | `SetOptionTest` |
| Values that were written after `up` had returned were published. | Capture served before it had described the tables anew, and a running one kept its settings. A table that an open transaction had created kept its old description too. | After a change of these settings, capture waits for open DDL, describes every table, and only then serves. `up` restarts a capture node that lacks an exclusion, or fails. | `captureServesOnlyOnceANewExclusionIsInForce` |

The tests are in `LastingExclusionsTest`, and each failed before, on 15 and 18. `PostgresIT` has `up` restart a running capture node; that step was not run on the former code. The record is given back to the database, and not used as a filter in capture, because the key and the replica identity depend on it.

One run with the programs themselves went from 0.3.0, with a demoted role and a renamed column, through the upgrade, `uninstall` and `install`. The upgrade kept the feed, and nothing excluded showed.

**Costs.** With exclusions, capture reads every table's note up to once a second, for at most a twentieth of its time. After a change of the settings, a locked table holds `up` back.

**Limits.** Capture records what it has seen. A copy that is both made and renamed while capture is stopped, and then followed by `uninstall`, is a copy under another name. In another database, as after a dump or `pg_upgrade`, tables and columns are
found by the names that they last had.

The outside checks `exclusion-lost-with-trigger`, `reinstall-publishes-excluded-values`, `repeated-set-drops-an-exclusion` and `new-exclusion-not-in-force-after-up` hold.

**Tried to break it.** A tester (a model) ran 12 migrations of an excluded column, each on a table older and one newer than the pattern: on 15 with capture stopped and the role demoted, and after the fix on 18 with neither.
Four of the 24 [published its values](excluded-column-renamed-and-attached.md), and none does now. `ExclusionsTest` asserts the same sentence as before.

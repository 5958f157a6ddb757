# A feed keeps its history

## The problem

Four outside checks showed a feed that lost something in silence: nulls after a change of type, no entries from before a new copy or a restore, and a gap for a reader who came back after `changes.retention`. The manual listed the first two as limits.

## New copies

A new copy is a new table id, and the old id's feed went with it. Only the last option was built; the others were weighed from the code.

| option | why not |
|---|---|
| Keep the id, and truncate | Target files, key runs and masks assume one key for each id. |
| Keep the old table in the state, hidden | Every loop over tables, in five modules, would have to skip it. |
| Continue the column ids in the new copy | After a restore a column's number can mean another column, and ids would run out after 30,000 copies. |
| **Move the steps to the new feed, with a map of columns** | Paging, expiry and cleanup stay as they are. Files are read by field id, as before. |

Steps are assigned to copies by count and not by position, since one commit can hold rows of both. The move is a change of its own in the log, so that entries of format 3 replay as they did.
A dropped table still takes its feed with it: its grants and its owner's wish to delete it say so. Its name remembers the last entry, so only a reader who was behind is stopped.

The cost: a copy that starts over leaves its rows in the feed for the retention, each time.

## Changes of type

`Widenings` listed the casts that cannot fail, and everything else showed null. One rule replaces it: a value is shown if the new type has an equal one, and otherwise the read fails. `USING` is not applied, since it may call anything and the entry is history. That is why `USING c::timestamptz(0)` leaves an older entry with its digits.

Merges used to convert to the newest type. They now keep each stored type apart, since a conversion that may fail would lose the value.
The failure is found by a pass before the scan, over only the files in doubt. Failing inside the decoder was rejected: it would stop an up-to-date reader for a bad row in the same row group. Failing when a row is emitted would miss rows that a filter on that column drops.
Converted columns have no bounds, so a filter on one skips none of the older files.

## Missed entries

The scan sees a read's lower bound on `_position` or `_commit_time`. It is compared with the newest missing entry, and not with the feed's first, so a quiet table's reader is never stopped.
A subquery that gives the bound is computed first, and the query goes on with the constant. A bound from a join is not seen. Checkpoints of format 3 do not say whether anything expired, so there every position before the feed's start but zero counts as missing.

A constant bound was once trusted to reach its scan. It does not above a window, `DISTINCT ON`, `LIMIT` or `max`, as in the usual query for each key's last change, nor in `FILTER`. So when a scan has no start and its feed has gaps, those are checked too.
The companion keeps to itself what `postgres_fdw` does not send. There such a scan is refused if it fetches either column.

## An independent try

A tester (a model) ran 144 random changes of type, name, key and columns on six tables of PostgreSQL 18, with a restart, and after each compared every entry with what the feed had shown before. None was lost, changed or invented. With the built-in source it tried a drop and recreation, renames, expiry and eight ways to write a bound.

| found | mend |
|---|---|
| `_position > 0` failed on every upgraded table. | Zero passes while it is unknown whether anything expired. That reader holds no rows, and gets what 0.4.0 gave it. Inferring expiry from other tables' oldest steps was weighed, and says nothing of the tables of the first copy. |
| A bound from a subquery was not checked. | It is computed first. A test inside the engine's filter would not run on an empty feed, and would not narrow the scan. |
| Entries from before a change of type under 0.4.0 showed null. | A file that has values under an earlier id of the column fails the read, and is not merged. |
| After an unseen rename, the log's columns were matched by name, so an excluded value could take a mirrored column's place. A rename back hid that from the audit. | The decoder also checks each column's place. |

Left: on an upgraded table, a bound above zero from before the table was created fails though nothing is lost. Places are not checked for a partition, or beside an excluded column that the log lacks. A bound of type `float8` is not checked. What 0.4.0 merged to null stays null.
By reading, the removal of pins is sound: every answer about a slot counts only after a later look at the floor, and no clock takes part in that.

Of 1,000 new seeds of the simulation, 7300284 failed: with one thread of work and no cache of keys, apply did not catch up within 30 s. With the limit lifted in a scratch copy it did, and every other check held. [The cause](bugs/apply-late-after-faults.md) is older than these changes.

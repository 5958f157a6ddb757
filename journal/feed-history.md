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
A bound that only the engine knows, such as a subquery, is not seen. Checkpoints of format 3 do not say whether anything expired, so there every position before the feed's start counts as missing.

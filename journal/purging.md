# Purging by the age of objects

**Problem.** A deleted row stayed in the bucket for ever unless three quarters of its file died, and so did a dropped column. Reading the code showed four more places:
a pack that another table's file keeps alive, an index's run, a key run, and the bounds in log entries. A search of every object for random values, now `PurgeTest`, checks all of them.

| option | built | outcome |
|---|---|---|
| Record when each file first lost a row | no | Exact, but one more field in the log for every file, and packs and runs need times of their own. |
| A pass over all files on a timer | no | The timer is in the committer's memory. A node that restarts often never purges, or purges at every start. |
| Markers in the bucket that date file ids | no | Works, with a new kind of object to write and clean up. |
| The number in an object's name is the log's clock (chosen) | yes | No new state. It dates files, packs and runs alike, and what 0.2.0 wrote simply looks old. |

An object that is old and may hold dead data is written again, so each is written at most once in a third of `tables.purge_within`, however often its rows are deleted.
If every file of 2 TB loses a row, the default costs 2.3 MB/s, by arithmetic. That was not measured at size.

The first test left out the heartbeats of an idle capture, and found the deleted key in the metalog's last entry. That entry goes only when another follows it.

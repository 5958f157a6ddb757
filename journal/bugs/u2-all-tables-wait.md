# U2: all tables wait while capture reads many rows from the mirror

**Found by** the search of 0.3.0, by models that read and ran it.

**Shown.** One run each, with 50M rows of one integer and no key, PostgreSQL 18, the built-in store without delay and a capture heap of 1 GB. It had 8 cores of a machine at a load of over 150.

| statement | until `live` had the next commit |
|---|---|
| `DROP TABLE` of a partition with those rows | 32 s |
| The first `DELETE` of one row, which builds the index | 403 s |

`status` said only that capture waited "for the store or the source", or that it was starting.

**Why `live` cannot keep its 30 s.** All tables are published at one position. The commit that drops a partition or deletes a row must name its rows in the feed, and no later commit may be published before it.
The one way round is to copy the table again, which makes it unreadable for longer and restarts its feed. Indexing every table without a key in advance would cost that time and disk for the many that only grow.

**Fix.** `status` names the cause: the table that is being indexed and its rows so far, or how long rows of a partition or of a renamed label have been read. It did so in both runs.

**Tests.** `BulkChangeTest.statusNamesTheTableThatIsBeingIndexed` and `statusSaysThatAllWaitForTheRowsOfAPartition`, which failed without it. `anotherTableGoesOnMeanwhile` shows the wait itself, for both causes, as a known bug.

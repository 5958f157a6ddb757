# Deleting a row without a key, and without an index

**Problem.** The first update of one row in a large table without a key closed that table for about 10 s for each million rows, while capture indexed them all by content.

| way | verdict |
|---|---|
| Index every such table during its first copy | Most only grow. Each would pay in disk and in speed of capture for ever, and be copied again at any change of its columns. |
| Index in the background while the table is open | It never closes a table. But deletes need a search meanwhile anyway, and the index must then survive a resume half built. |
| **Search the mirror with a filter on all columns** | Chosen. It keeps nothing on disk, and what it cannot find takes the old way. |

The others were only reasoned. One search serves up to 10,000 deletes that are in the queue. It first waits for the last commit to be published, so searches get a twentieth of the stream's time, and a table that needs more is indexed. So is one of under 100,000 rows, which takes a second.

A table that must be indexed, and is too large for `source.max_table_wait`, is now held at once. It used to cost a resume first, during which all tables waited.

A tester (a model) ran 439 transactions on five such tables, with duplicates, `-0` and `NaN`, partitions, truncations, renamed labels, savepoints and kills. All 2,884 answers were right. It did not compare feeds.

**Left.** Frequent or large updates still close the table once, and so does deleting a row that the same transaction inserted.

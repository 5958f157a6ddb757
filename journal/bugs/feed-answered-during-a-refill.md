# A feed answered without a commit's changes while they were being copied

**Found by** independent testers (models).

**How it showed.** After `ALTER … USING amount * 100`, the feed gave that transaction's insert but not yet its updates, so a follower held a state that the source never had. Also, a read of an unpopulated materialized view's feed made the view itself answer as empty.

**Cause.** The checks for refills and copied partitions left feeds out. A snapshot remembered a table as checked after the weaker check of its feed.

**Fix.** A feed gets `55000` where its table does for those, and only a read of the table is remembered.

**Test.** `DoubtedFeedTest`.

**Cost.** Maintained queries follow the feed, so those of a table whose partition is being copied are scanned meanwhile.

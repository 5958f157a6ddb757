# A new copy restarted the feed without a sign

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** A reader of `WHERE _position > last` got every row inserted again, and never heard of deletes.

**Cause.** A new copy is a new table with a new feed, and nothing marked that.

**Fix.** A feed begins with `truncate` if a table of its name has been mirrored before. The catalog keeps the names that tables have given up, so this covers a lost slot, a spell out of the mirror, and `DROP` and `CREATE`. Past 10,000 names, every new feed begins so. A first copy's feed is unchanged.

**Test.** `FeedTest.aFeedThatTakesThePlaceOfAnother…`, which failed on 15 and 18 without the fix.

**Cost.** A large transaction that creates a table under a used name waits on capture's disk until its commit, since the truncation must come before its rows. Names that were given up before 0.4.0 are unknown.

**Tried to break it.** On a cluster, a table was dropped and another renamed to its name. The feed by that name said nothing, [which has its own fix](feed-of-a-renamed-table.md). The outside check holds.

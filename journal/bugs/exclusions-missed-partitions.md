# Exclusions missed the names and bounds of partitions

**Found by** an independent tester (a model), on exclusions.

**How it showed.** With `source.exclude_tables=private.*`, a partition in that schema was mirrored, and readable under its own name. The bounds of a table that was partitioned by an excluded column were in the bucket.

**Cause.** Patterns were matched against the root's name alone. Bounds were hidden only from queries.

**Fix.** A partition that an exclusion names withholds its table, as an attached one already did. The database no longer prints a bound on a withheld column, nor one on an expression in a table that withholds any.

**Test.** `AllowListTest.exclusionsReachTheNamesAndBoundsOfPartitions` fails without it.

**Cost.** Such a table leaves the mirror at the upgrade, unless it is allowed by its full name.

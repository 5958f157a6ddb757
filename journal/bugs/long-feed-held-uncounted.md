# Each query of a long feed held its list of files, uncounted

**Found by** a reading of release 0.5.0. No node was seen to end of it.

**Cause.** A feed's older files are listed in pages, which the memory cache holds. A query keeps the pages that it needs until it ends. Once the cache had let them go, the next query loaded its own copy, and nothing counted either.

**Fix.** The statement is charged for its pages before they are read, and gets `53200` without room.

**Failed tries.** A charge for the query's turn ends while the query waits in a queue, though it still holds the pages. Sharing the pages through weak references would make the requests to the store depend on the collector, and the simulation must repeat.

**Cost.** Queries that share cached pages are each charged in full.

**Test.** `FeedPagesTest`.

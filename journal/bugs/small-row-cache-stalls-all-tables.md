# Lookups that outgrow the row cache keep all tables waiting

**Found by** an independent tester (a model), on large values with a small `source.row_cache`. It is open.

**How it showed.** With a cache of 4 or 32 MB, and three tables of 38 MB whose updates leave out large values, the whole mirror fell behind by about a second each second. No table was held. With 96 MB or the default it stayed fresh. 0.5.0 stalls too. On two quiet cores it took tables of three times that size, and more commits.

**Cause.** A lookup fetches the rows of all coming updates. If they outgrow the cache, it drops them once a commit is published, and they are fetched again. Each lookup ends within `source.max_table_wait`, which counts for each commit anew. Eight of ten stack dumps were in such a lookup's scan, and the other two in preparing one.

**Failed try.** `StreamWaits` kept a debt of waiting across commits, and gave lookups no patience once that passed 12 s. In one run no table was held within 90 s. In another one was held, but the mirror was already 45 s behind. It was taken out. Limiting a lookup to the rows that the cache can keep has not been tried.

**Test.** None: whether it shows depends on the machine's speed.

# C3: Iceberg clients ended the query node

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** Eight PyIceberg scans, or one load of a table after `ADD COLUMN … DEFAULT now()`, ran a 1 GB heap out.

**Cause.** The JDK's HTTP server keeps a buffer of twice the largest write for each connection, and files were written 8 MB at a time. Files that lack a default were rewritten in memory, 32 at once for each request.

**Fix.** Every reply is written 32 kB at a time (`Visits`). Downloads take their pieces from an eighth of the heap, and rewrites their copies from a quarter (`Allowance`, `Rewrites`), before allocating.
A file that is too large for that is refused with `FileIsTooLarge`. The catalog's caches, which were fixed at 416 MB, follow the heap.

**Tests.** `CrowdsTest.connectionsKeepNoLargeBuffersAfterADownload` and `rewritesKeepToTheirShareOfTheHeap`. They fail with writes of 8 MB, and with rewrites that take no allowance.

**Costs.** Under a 1 GB heap, large files are rewritten one or two at a time, so the first load of such a table is slower. These shares are the catalog's own, apart from the budget for SQL.

The outside checks `iceberg-scans-kill-query-node` and `catalog-rewrite-kills-query-node` hold.

**Tried to break it.** Only by reading `Visits` and `FileGateway`, which found nothing, and by the two outside checks, which hold.

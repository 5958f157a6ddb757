# A7: silent connections or unread downloads stopped the Iceberg catalog

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** 32 connections that sent half a request, or that did not read a download, left no answer for anybody.

**Cause.** Each held one of 32 threads, with no deadline.

**Fix.** `Visits` gives each request a virtual thread. 32 may work at once, and one that waits for its client is not among them. A request has 30 s to arrive, body included, and a head of 32 kB at most. Beyond 512 waiting clients the longest wait ends.
An unread download is dropped after 10 minutes, or after 10 s while others wait for its memory.

**Tests.** Three cases of `CrowdsTest`, which time out with a pool of 32 threads that never hangs up.

**Costs.** An engine that leaves a file open and unread for that long gets a broken connection.

The outside checks `catalog-held-by-strangers` and `catalog-held-by-slow-readers` hold.

**Tried to break it.** Both outside checks hold. Every node's [status port](silent-clients-of-the-status-port.md) had the same fault.

# `live` stops once apply has been down for long

**Found by** a model that compared the guarantees with [the journal](../pending-rows.md).

**How it shows.** Reads of `live` get `57P03`, though fewer than `source.max_pending_rows` are pending. `status` says to start an apply node.

**Cause.** A query node holds a description of each batch until apply compacts it, and stops following at 15% of its heap.

**Open.** No code was tried. Reading the descriptions back for each query would take 14,400 requests for each hour of outage. A fix needs another role to compact while no apply node does.

**Test.** `MirrorFollowerTest.liveStaysFreshHoweverLongApplyIsDown` is marked `@KnownBug`.

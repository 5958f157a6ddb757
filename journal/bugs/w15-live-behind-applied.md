# `live` behind `applied`

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** After a query node was paused, a client read `applied` and then `live`, and rows that it had seen were gone (the outside check `live-behind-applied`).

**Cause.** Each database followed its own log, and the members recorded each log's slot apart. Nothing tied a version to the batch that it stands on.

**Fix.** A read of `applied` first follows the metalog to its own position, and ends only once all members have recorded that slot too (`AgreedReads.liveHasCaughtUp`).
So the rule holds across nodes. What a cut-off node may show of `applied` obeys it as well.

**Tests.** `AgreedReadsTest.liveIsNeverBehindWhatAppliedHasShownOnAnyNode`. The simulation now holds every read of `live` to all earlier reads of both databases; without the fix it fails on seed 5 and at least twelve more of its 200.

**Cost.** A read of `applied` may wait for one more round among the members, or for the metalog after a pause. Reads of `live` pay nothing. If the store goes away when a node has a version but not its batch, and no peer has that batch, `applied` gets `57P03` there.

**Not chosen.** Making `live` wait for the version log would have put the folding of every version before the dashboards.

**Tried to break it.** In [the runs of S12](s12-reads-wait-for-a-dead-member.md), no read of `live` was behind an earlier read of `applied`, on any node. Logs of an older format were not tried.

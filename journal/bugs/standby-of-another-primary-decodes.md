# A standby of another primary put its rows into the mirror

**Found by** a tester (a model) of the operator's tools, who read the code.

**How it showed.** Two standbys were promoted, and both drew timeline 2. The mirror followed one, and `source.url` also named a standby of the other. Under heavy writes to both, that standby decoded the log, and the mirror served 610,000 rows that its primary never had.

**Cause.** `Lanes.historyOf` took servers with the same system identifier and timeline to have the same log.

**Fix.** The standby must also hold the trace that capture left on the followed primary, which has the time of that server's start. Timeline history files would not do: they are equal if both were promoted at the same place.

**Test.** `LanesTest.aServerThatDrewTheSameTimelineHasAnotherHistory`.

**Cost.** One small query for each stretch on a standby.

**A first fix that fell short.** A copy of the running primary's disk, started without a promotion, has the same trace, and `LanesTest.aStandbyOfACopyOfThePrimarysDiskDecodesNothing` showed on real servers that its standby was accepted.
So capture now writes a random word on the primary whenever it turns to a standby, which must replay it within 10 s. That is one small commit for each catch-up, and for each retry.

**Tried to break it.** On PostgreSQL 18 with an ordinary standby, the mirror matched the source under heavy writes, before and after a restart of the primary. The standby lagged and decoded nothing, so this shows only that the primary takes over. After the restart it was refused as of another history, as it is until it replays the new trace. Two promotions were not tried.

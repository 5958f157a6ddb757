# A connection that the network lost held a catch-up for two hours

**Found by** a model that was mending the code nearby.

**How it showed.** By reading. A lane may rightly be silent for as long as PostgreSQL decodes its stretch, so it has no time limit, and neither has a copy's connection.

**Cause.** They relied on the system's keepalive, which by default begins after two hours.

**Fix.** Every connection is probed after 10 s of silence, and given up after three probes (`DriverSocket`). A proxy may answer those and pass nothing, so `LaneWatch` also ends a catch-up
that has brought nothing at five looks in a row, two seconds apart, while the server worked for none of its lanes. The stream then takes over.

**Tests.** `StallTest.aCatchUpThatStallsGivesWayToTheStream` freezes each lane in a relay. Without `LaneWatch` the mirror stood still.
 `HardLogTest.aConnectionThatHearsNothingIsProbedWithinSeconds` reads the socket's timer, and failed without the fix. No test drops packets.

**What remains.** A backend that is itself frozen in mid-statement looks like one that works, and a copy has only the probes. That is [since mended](frozen-backend-held-capture.md).

**Tried to break it.** On a cluster, nftables dropped all packets of a lane in the middle of a catch-up. Capture gave the catch-up up, and had the next commit after 18 s, with the right rows. A copy's connection was not cut.

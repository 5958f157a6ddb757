# A replica could wait for ever to close

**Found by** the project's own tests.

**How it showed.** `RecoveryTest.aMemberIsReplacedAtAnotherAddress` once hung for five minutes in `Replica.close`, where Ratis waits for its gRPC server to end after `shutdownNow`.
A replica that restarts after a failure closes the same way, so a node could have stayed out of its group.

**Causes.** The server ends once all its connections have closed, and two kinds never do.
- One that is accepted just then. gRPC lists it before it has handlers, so the order to close it is lost. A bare gRPC server, shut down while three threads connected to it,
  had not ended after 2 s in 6 of 196 rounds. In 3 of them an open connection had never been sent its goodbye. This is probably what the test met; its log does not say.
- One whose peer has stopped reading, as a paused process does. gRPC waits until its goodbye is written.

**Fix.** While the server closes, `RatisShutdown` cuts the sockets that are left, every 100 ms. Only to stop waiting would have left a closed replica answering its peers.

**Test.** `ShutdownTest` has the second kind, and fails without the fix. The first is a race inside gRPC, and has no test.

**Cost.** It reads four private fields of Ratis and gRPC. The test fails if a new release renames them.

**Tried to break it.** A store voter was told to stop while a peer was paused and writes went on. It exited with 0 after 7 s, within the 10 s after which a node stops without closing. The race inside gRPC was not tried.

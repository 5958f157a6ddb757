# A node stayed healthy while it could not read its users

**Found by** an independent tester (a model), by reading.

**Cause.** Reading the users, checking maintained answers and the audit only logged their failures. The thread that ends stalled requests to the store would have stopped silently at its first.

**Fix.** A `RepeatedJob` that keeps failing is a problem in `status`. A query node's two also report the time since their last success. The store's thread ends the node if it fails, as other schedulers do.

**Test.** `SharingTest.aNodeThatKeepsFailingToReadTheUsersSaysSo`. The other jobs have none.

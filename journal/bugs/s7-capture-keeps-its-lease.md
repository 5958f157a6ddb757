# S7, in capture: a node that could not work kept the lease

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** A second capture node never took over from one that had lost the store, or that froze while it resumed.

**Cause.** The lease was renewed for as long as its thread lived. And it ended by `idle_session_timeout`, which does not count inside a transaction.

**Fix.**
- The lease's connection has `idle_in_transaction_session_timeout` too.
- `WatchedStore` notes when all reads, or all writes, have failed for 10 s. The node then unlocks the lease, goes on trying, and locks it again once the store answers. A node asks for the lease only after it has read
  the metalog, so if all have lost the store, nobody takes it. A slow request that succeeds does not count.
- A resume that fails gives the lease up. A node that stands by reports it if it has lost the store.
- The renewal no longer ends when it happens to run inside a failed transaction of its holder. That was found by reading, and has no test.

**Tests.** `SecondNodeTest.aNodeThatFreezesInATransactionLosesTheLease` and `aNodeThatAloneCannotWriteToTheStoreGivesWay`; both failed without the fix.
The outside checks `broken-leader-keeps-its-place` and `paused-capture-keeps-lease` passed with it. The second holds a resume at the installation's advisory lock, which has since become a table lock,
so it can no longer finish. A copy of it that takes the table lock passes, and in the project the first test stands in for it. That test only saw the lease come free, so it now holds the lock of a resume, and a real node must take over.

**Cost.** When a store that all had lost comes back, the second node may win the lease, which costs one resume.

**Tried to break it.** Two capture nodes were paused in turn under writes, just after an attach. The mirror went on each time, and was right. `broken-leader-keeps-its-place` holds. `paused-capture-keeps-lease` cannot finish; a new copy of it that takes the table lock, and asserts the same, holds.
Another tester (a model) judged the first test as strict as that check: it holds the same lock on the lease's connection, and a real node must catch up within the same 60 s. Without `idle_in_transaction_session_timeout` it fails on 15 and 18. It only imitates the freeze; a node that was really stopped in a resume also gave way, on 18.

With only the leader's packets of over 1,500 bytes lost on the way to the store, `live` moved again after 27 s, in one run.

# Nothing dropped a streamed commit that had come before

**Found by** an independent tester (a model), by reading. It was never seen.

**Cause.** If the lanes ended inside the header of a page of the log, they and the stream would both take the next record. `MessageQueue` dropped such a repeat only if it came whole.
By our reading this cannot happen, since `HandOver` picks only the starts of pages.

**Fix.** The queue no longer relies on that. It turns a streamed commit that it has passed on already into an abort.

**Test.** `MessageQueueTest.aCommitThatIsStreamedAfterItHasComeWholeIsUndone`.

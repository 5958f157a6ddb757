# S6 and C9: a node went on without a thread, or failed with exit code 0

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** At the limit on tasks, `Thread.start` ended the thread that accepts SQL connections. The port stayed bound, and `/health` answered 200. At the limit on open files the main thread ended, and the node exited with 0.

**Causes.** The process's handler only logged. In source and store nodes Ratis replaced even that one. A scheduled task kept its failure in a future that nobody read. The shutdown hook always halted with 0.

**Fix.** `Threads` has the rule, and `NodeHost` applies it: a thread's death is logged and halts the process with 1. That is the default, so a new thread needs no care.
- Only a task may fail alone: one on a virtual thread, of an `Environment`, or on a thread for one connection. An `Error` other than a stack overflow is fatal there too.
- Repeated tasks run on `Threads.scheduler`, where a failure counts as a death.
- An exception that ends one of Ratis's own threads restarts the replica, as its other failures do. One that ends a source leader's thread gives up its term.
- `PgServer` answers `53300` to a connection that gets no thread.
- `CaptureWorker` took any cancellation for being closed.

`Environment.hedged` could also wait for ever, on two calls that hang or on one after the other had failed. It now sends further calls, each after 16 times the last wait, and gives the rest one such wait after a failure.

**Tests.** `NodeHostTest` causes each kind of failure in a real store node's process. `PgServerTest.refusesAConnectionThatGetsNoThread…` and `SystemEnvironmentTest` cover the rest. All fail without the fix, though `NodeHostTest` was only run against the old `NodeHost`, with `Threads` present.
The outside check `limits-of-the-process` holds.

**Cost.** A bug that used to leave a node half alive now ends it, so nodes need a supervisor. An `Error` inside a future that nobody joins is still not seen.

**Tried to break it.** Reading for other ways to reach the limit on threads found [the status port](silent-clients-of-the-status-port.md). No further thread was made to fail. The outside checks `limits-of-the-process` and `broken-leader-keeps-its-place` hold.

# A time-out of one of its first statements ended a query node

**Found by** the outside check `shapes-ignore-timeouts`, once, on a machine whose load was about 200. Its logs were lost.

**How it showed.** The node ended during a statement that timed out. 1,232 more such statements on a warm node did not repeat it. With time-outs of 1, 2, 3… ms on a node that had just started, it ended within five statements, in both of two tries. The first one's log says `Could not initialize class SystemSchema`.

**Cause.** [A statement's work looks for a stop](s10-queries-that-cannot-be-stopped.md) at any depth, also in the lexer. The first statement that names a table initializes `SystemSchema`, which lexes the system tables' definitions.
A time-out, a cancel, a lost client or a full budget then failed that initializer. Java never runs one again, and [such an `Error` ends the node](s6-c9-dead-threads.md). No release had this. That the first case was this one is inferred: the check's first read has a time-out of 300 ms.

**Fix.** `Work` ends nothing while a class's initializer is on the stack. The stop comes at its next look.

**Tests.** `WorkTest.aStopWaitsUntilAClassIsInitialized` and `aClassIsInitializedThoughTheBudgetHasNoRoom`, which fail without the fix.
On a cluster, eight fresh nodes met 1,735 time-outs of 1 to 300 ms among 6,349 such statements, scanned and maintained. Half were paused and resumed several times a second. None ended, or gave another error.

**Cost.** One walk of the stack for each stop. An initializer's memory is not counted while the budget is full.

**Ruled out by reading.**

| suspect | why not |
|---|---|
| An exception that leaves one of DuckDB's upcalls | Six catch `Throwable`. The seventh frees memory, and only in the worker can that fail. An `OutOfMemoryError` of the heap ends the JVM wherever it is thrown. |
| An interrupt of a closed connection | `DuckConnection` does both under one lock, and a query gives up its interrupt before its connection. |
| The rule that ends a worker which cannot be stopped | It ends only the worker. Nothing ends a node for being slow. |
| A failure of the watchdog | It catches what a look for a stop throws. |

**Tried to break it.** 401 time-outs and cancels on four fresh nodes ended none.

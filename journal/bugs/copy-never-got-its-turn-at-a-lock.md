# A table was never copied while jobs took turns at locking it

**Found by** reading the fix for [reloaded tables](reloaded-table-is-never-copied.md).

**How it showed.** Three jobs each locked the table for a quarter of a second, again and again. It stayed closed until they stopped.

**Cause.** A copy waits 200 ms for a lock, since its threads serve all tables. Each time that it gave up, it lost its place in the queue.

**Fix.** After three such failures the table's survey and pieces stay in the queue, for 5 s and twice as long after each further failure (`LockTurns`). They do so on two threads of their own, and such a wait holds up no reader or writer.

**Cost.** Two more connections meanwhile. Each piece waits for its turn, so such a copy is slow.

**Test.** `CopyTest.aTableIsCopiedWhileJobsTakeTurnsAtLockingIt`.

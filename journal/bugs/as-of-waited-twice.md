# A read of a time that the mirror had not reached waited twice

**Found by** a recorded run, and reproduced with capture frozen.

**How it showed.** `55000` came after 10 s, where the manual says 5.

**Cause.** Describing the statement waited for that time, and then so did the read.

**Fix.** The description goes by the newest tables until the mirror is past the time.

**Test.** `ReadsTest.aTimeThatTheMirrorHasNotReachedIsAwaitedOnce`, which failed before.

**Cost.** None.

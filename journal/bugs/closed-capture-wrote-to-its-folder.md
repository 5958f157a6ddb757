# A capture node wrote to its folder after it had closed

**Found by** CI, once. `SeededLeaksTest` passed its checks, and then could not delete capture's folder, in which something new had appeared.

**Likely cause,** from the code alone. `HighestPosition` writes its file on another thread. Closing interrupts the caller that waits for it, so the write could come later and create the file again.

**Fix.** Closing waits a second at most for that write.

**Test.** None of its own. The failure was not reproduced.

**Cost.** A hung disk delays a stop by a second.

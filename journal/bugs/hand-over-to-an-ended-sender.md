# A catch-up handed over to a sender that had ended

**Found by** `HandOverTest`, which failed twice in a warm JVM.

**How it showed.** The reading failed with a lost connection, which costs a resume and no rows.

**Cause.** Only a failed write told that the waiting stream's sender was gone, and that takes two of them, half a second in all. The catch-up ended sooner.

**Fix.** The stream is taken only if the server shows the slot as active.

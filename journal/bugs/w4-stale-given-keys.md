# A copy left out rows after a refused first attempt

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** Rows that had moved between two attempts were missing.

**Cause.** The keys of pieces that were read ahead stayed on disk under the table's id, and the next attempt gave its pieces the same numbers. Deleting them at the close is not enough, since a reader may record a piece after that. A refill, or a second attached partition, shared the id likewise.

**Fix.** Each `GivenKeys` has a prefix of its own.

**Test.** `GivenKeysTest`, which failed without the fix.

**Tried to break it.** Only by copies that start over or resume: those for [W3](w3-attach-during-copy.md), and [the seeded migrations](seeded-migrations.md). No row was missing. The outside check holds.

# After a crash, an enum's new label is refused for a while

**Found by** a tester (a model), and repeated on a real cluster.

**How it shows.** A label is added, and PostgreSQL crashes before capture has read that. Until capture has read the rest of the log, `WHERE m = 'new'` gives `22P02`, where any other read of that table gives `55000`. That lasted 2 s behind a million rows. No wrong row was served.

**Cause.** The crash loses the notice's receipt, so the table is closed under its old description. A query's constants are read by that description before the query learns that the table is closed. [A new column gets `42703`](locked-table-holds-up-descriptions.md) in the same way.

**Open.** No fix was tried. Only the case of the column has a test, `ShapeLimitsTest.aColumnThatATableUnderCopyMayHaveGainedGetsThatErrorToo`.

# New rights opened old definitions

**Found by** an independent tester (a model), on row security. A recorded run had met it for functions.

**How it showed.** A view was narrowed and only then granted, and `applied` showed the wide one. Access that ended with a drop and a create lived on at earlier positions. So did a lax view that a quoted body named, after a swap by renames, and a virtual column's former expression.

**Cause.** The newest rights hold at every position, but most definitions were the position's. Behind a backlog the rights are ahead even of `live`.

**Fix.** Each look now outlines every table, view, function and type: hashes of its name and columns, and a position since which its definition has been the same. `Redefinitions` compares what a plan uses with those, and with `live` where they cannot tell. `Coexistence` serves the read if nothing differs. It holds it back if part of a rule of access does. Otherwise the rights of the position must have allowed the very same. `Rights` opens a dropped table no further than its namesake. This replaces the tests that only `as_of` had.

**Test.** `MigratedRulesIT` draws migrations, and reads in `live`, in `applied`, in an open block, under `as_of` and behind a backlog. Also `SourceRolesIT.aColumnThatWasDroppedBeforeAGrantStaysClosed`.

**Not chosen.** Taking the newest definition of every view: `applied` would give answers that the source never gave. Requiring the position's rights for every read: a new grant would not reach a paused `applied`. Comparing with `live` alone: that misses a backlog.

**Cost.** A user's read of a redefined view waits for `applied` to pass the change, and of a new view for about one tick. Behind a backlog, a replaced helper holds back the reads of its policy. The record has one more entry for each object. A plan is checked once for each state of the rights.

# A held table's changes reach its feed at a later position

**Found by** a model, against the guarantees. Three designs were weighed, and [the gap was later chosen](holds-and-first-copies-are-gaps.md).

**How it shows.** One transaction writes to a held table and to another. The other's entry has the position of the commit, and the held table's a later one.

**Cause.** Held changes are published once their table opens, when the positions of their commits have passed.

| design | why not |
|---|---|
| Publish the entries under their commits' positions | A batch holds only positions after the last one's. Apply, reads of the past and the pruning of files all rely on that, so it takes a new format. |
| Leave a gap | Each reader would get `72000` after each hold, though no entry is missing. |
| Refuse an upper bound inside a hold | A reader of one feed by fixed windows, who misses nothing today, would be stuck. And one who merges feeds without a bound would still not be told. |

**The third design was weighed again,** on the condition that plain readers never get its error. It cannot meet that, so it was not built. A replay of several feeds asks the held table's for `_position > a AND _position <= b`. A reader of that feed alone, who takes `b` from `tidewater_position()` and tries again after `55000`, sends the same statement. That reader gets each entry once today, and would fail for good after as little as a dropped partition.

**Test.** `HeldTableTest.aHeldChangeReachesTheFeedAtThePositionOfItsCommit` is marked as expected to fail.

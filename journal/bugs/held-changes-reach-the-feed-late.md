# A held table's changes reach its feed at a later position

**Found by** a model, against the guarantees. **It is open,** and no fix has been tried.

**How it shows.** One transaction writes to a held table and to another. The other's entry has the position of the commit, and the held table's a later one.

**Cause.** Held changes are published once their table opens, when the positions of their commits have passed.

**Test.** `HeldTableTest.aHeldChangeReachesTheFeedAtThePositionOfItsCommit` is marked as expected to fail.

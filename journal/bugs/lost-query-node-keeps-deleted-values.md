# A lost query node's pins keep deleted values

**Found by** a tester (a model) of the core. It is open.

**How it showed.** A query node was killed, a row was inserted and deleted, and the node started on an empty folder. Long after every retention had passed, three log entries still held the row's address, under a healthy `status`.

**Cause.** [A pin](../pins.md) ends only when a process takes the same lock, and it spares 128 slots of a log. Entries hold each segment's least and greatest values, which for a small batch are its rows.

**Why it stays.** A pinned reader takes one absent slot as proof of the head. If it is only paused, it may ask for any slot of its pin, at any later time. So none of them may ever be absent, and the store cannot change an object without deleting it first.

| way out | why not |
|---|---|
| Ignore a pin that lies wholly below the floor. | Tried. In `MirrorFollowerTest.aDeletedSlotJustPastThePinIsNotTakenForTheHead` a node confirmed an old position. The simulation's 200 seeds did not notice. |
| Ignore a pin after the purge time. | The same, for a machine that is suspended so long with its clocks. Only reasoned. |
| Delete each entry and create an empty one in its place. | The slot is absent between the two, for good if cleanup dies there. Only reasoned. |
| Let the node's next process end the pins of its name. | A new folder or boot looks the same as a twin of a paused node. `twoNodesOfOneNameDoNotEndEachOthersPins` has that case. |
| Have readers look for a notice that their pin has ended. | It must be read after the slot, which is the second request that pins exist to save. |

**What helps.** The operator can know that the process is dead. The manual's [table on erasure](../../docs/guides/operating.md#when-deleted-data-leaves-the-bucket) names the exception, and says which keys to delete.

**Test.** `PurgeTest.deletedValuesLeaveTheEntriesThatALostQueryNodePinned` is marked `@KnownBug`. `deletedValuesLeaveOnceALostQueryNodesPinsAreDeleted` follows the manual.

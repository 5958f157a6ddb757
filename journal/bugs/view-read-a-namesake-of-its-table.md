# A view read the table that had taken the name of its own

**Found by** a tester (a model) who swapped the names of tables across failovers, and saw one read succeed that should have got `42501`. No release had it.

**How it showed.** Once, a user read a `security_invoker` view of a table that she was not granted. The view had read her own table instead.
The reverse is a leak. `mine` was renamed, PostgreSQL crashed with that unread, and a new `mine` was created. A user who was granted only a view of the old table read the new one's rows, for as long as a lock on the old one was held. A view of a renamed view did the same.

**Cause.** The crash loses the rename's receipt, so the mirror keeps the old name until it has described the relation again. Meanwhile another may be described under that name.
A view knows its inputs by oid, but hands the analyzer their names, and such a name led to the other relation.

**Fix.** A view gets `55000` while an input shares its name with another table or view (`MirroredViews`), whatever has left the name stale.

**Test.** `MirroredViewsTest.aViewIsNotBoundToANameThatAnotherRelationHasToo`, which failed without the fix.
On a cluster, two swaps and a reused name, each unread at a crash and followed by a lock of 12 s, gave 2,340 reads of the wrong relation before the fix and none after.

**Cost.** A view of the name's rightful holder waits too.

**Failed tries.** Twenty crashes with unread swaps did not show it: both tables are described within moments of each other, unless a lock delays one.

**A new tester (a model) tried `b0028fa0`.** Reran the first case on 18: 7,935 reads, none of the wrong relation. Nothing new tried. The existing test only had a helper extracted, and is as strict.

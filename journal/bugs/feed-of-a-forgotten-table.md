# After a restore of the bucket, the feed of a younger table began with no truncation

**Found by** a tester (a model) who read the repair of [a bucket that was copied while nodes ran](hot-backup-does-not-restore.md).

**How it showed.** A table was created after the backup, and a reader followed its feed. The bucket was restored and a row was deleted. The new copy gave only inserts, so the reader kept that row.
The same happened to a later namesake of a table that had come and gone since the backup, and to every table if the backup lacked both checkpoint and catalog.

**Cause.** A feed began with a truncation only if capture's catalog knew the name, and the restore had taken the catalog back.

**Fix.** Every table of a new copy of everything begins with a truncation, and so does every table that is created later. The same holds in an empty store if the database has a trace of the mirror, or a node remembers a position.
A rename needs nothing: the reader of a forgotten name has yet to reach the truncation with which the renamed table's feed begins.

**Test.** `FeedTest.soDoesThatOfATableWhichTheBucketHasForgotten`, for a restored bucket with and without the slot, and an emptied one.

**Cost.** After any new copy of everything, a large transaction that creates a table and fills it is no longer uploaded while it is open, as was already so for a namesake.

**A first fix that fell short** did so for later tables only if the slot was ahead of the metalog, so a real cluster that had lost the slot too still showed the bug.
It also took every later rename for one to another's name, which restarted the feed, and copied the table again if the transaction had written to it.

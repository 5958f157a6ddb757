# A full built-in store does not free itself

**Open.** Only the manual's remedy is mended.

**Found by** an independent tester (a model), on disks and memory.

**How it shows.** The mirror's own history filled the store's disk. Shorter `changes.retention` and `tables.retention`, as the manual advised, freed nothing. `up` did not return, and reads got `57P03`.

**Cause.** Below `store.disk_reserve`, `Disk.requireRoom` refuses every object. Apply deletes only what a committed entry has condemned, and after a restart it must write an entry to take over.

**Considered, and not built.** Letting small objects use half of the reserve. Capture's batches and entries are small too, and would use that half up while the disk stays full. A fix must keep the room for apply's entries alone, and the nodes that take copies are not told an object's name.

**Remedy.** The manual now says to halve `store.disk_reserve` along with the retentions. With that, the case that showed the bug frees its space and catches up.

**Test.** `DiskTest.aDiskWithMostOfItsReserveLeftTakesALogEntry`, a known bug. It shows the refusal, not the whole stall.

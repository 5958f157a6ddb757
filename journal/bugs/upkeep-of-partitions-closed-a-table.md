# Upkeep of partitions closed a table

**Found by** `NightIT`, in a run of CI on a busy machine. No release had it.

**How it showed.** While capture was behind, reads of a partitioned table failed with "has a new file or definition at the source".

**Cause.** The [check that a partition was not away](unseen-ddl-beside-a-notice.md) took two plain statements for signs of hidden DDL, since each found a partition attached by nobody:

- The drop of a partition that had been detached concurrently. Neither half of the detachment had kept a finding, so the drop's was the first.
- After a restart of capture, the `ATTACH PARTITION` that the mirror already knew. Its notice seemed to be still on its way.

**Fix.** The first half of a concurrent detachment keeps a finding. Only findings after the known attachment count.

**Test.** `HiddenDdlTest.upkeepOfPartitionsClosesNothingWhileCaptureIsBehind`.

**Later.** A concurrent detachment hid that the partition had been detached and attached unseen, because its first half overwrites the attacher. Before the statement only its text names the partition, so it now notes the attachers of all partitions, in a setting that lasts for that transaction (`HiddenDdlTest.aConcurrentDetachmentHidesNoEarlierAbsence`).

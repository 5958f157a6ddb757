# `> ALL` of no rows passed a feed's expired entries

**Found by** an independent tester (a model), on the change that [computes bounds as they stand](feed-bounds-were-estimated.md). Before that, the correlated form got `0A000`.

**How it showed.** With `_position > ALL (SELECT last FROM readers r WHERE r.name = s.name)`, a subscriber without a row got the kept entries and no error.

**Cause.** The bound was the greatest of the rows. That is null if there are none, and a null bound counts as letting nothing pass. But `ALL` then holds for every entry.

**Fix.** A second bound of 0 counts wherever the subquery has no rows, unless the scan has another start.

**Cost.** One more query on a feed that lacks entries. An uncorrelated `> ALL` without rows now gets `72000` there too.

**Still open.** `last IS NULL OR _position > last`, `NOT EXISTS` and `IS NOT TRUE` are silent for such a subscriber, as in every release. No fix was built. The first is also how a program says that it has no bound yet and wants what is kept, and an error would stop it for good.

**Tests.** `FeedBoundsTest`: the generator, `aBoundThatOwesNothingToTheEntriesStopsOnlyThoseWhoAreBehind`, and `aReaderWhoseMissingRowWaivesItsBoundIsToldOfExpiredEntries`, which is expected to fail.

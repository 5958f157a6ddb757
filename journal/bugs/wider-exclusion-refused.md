# A wider exclusion was refused as an old file

**Found by** a tester (a model) who read [the fix for old files](old-file-lifts-an-exclusion.md). No release had it.

**How it showed.** The cluster's file was edited from `public.staff.ssn` to `public.*.ssn`, or from `public.pay` to `public.pay*`. `up` refused it and capture stopped, so the mirror went on serving what was to be hidden.

**Cause.** `ChoiceHistory` compared patterns as strings. The new file lacked the old pattern, as did every choice from before that was set.

**Fix.** A pattern that another covers is no opening, in any of the five lists. But what an exclusion keeps out under another name is remembered by its very text, and a wider pattern would let that in. So the new list must also match each name that the old pattern keeps out, by the database's record and by the mirror's.

**Tests.** `ChoiceHistoryTest.norDoesAPatternThatLetsInNoMore` failed before. `LastingExclusionsTest.aWiderExclusionNeedsNoRevisionUnlessItMissesWhatHasBeenRenamed` has both outcomes, with each record.

**What stays.** The mirror's record lists partitions by their own names, so a wider pattern that misses one of those still needs a revision.

**Tried to break it.** A wider pattern was accepted after an upgrade from 0.3.0.

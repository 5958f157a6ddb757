# A capture node that was started with an old file lifted an exclusion

**Found by** a tester (a model) who read [the fix for a node that stood by](second-node-lifts-an-exclusion.md).

**How it showed.** A column was excluded with `up --set`, and capture was later started with a copy of the cluster's file from before. The mirror served the column's values under a healthy `status`.

**Cause.** Whatever file a node started with counted as the operator's latest word. So did that of `postgres install`.

**Fix.** The database and the mirror each keep the choices of tables and columns that have been in force (`ChoiceHistory`). A file that lets something in as one of them did is refused, unless its `source.revision` is higher than any of theirs.
`up --set` raises that with each change. It covers both lists of exclusions, both of allowances, and `source.tables`.

**Tests.** `LastingExclusionsTest.norDoesOneThatIsStartedWithAnOldFile`, once with each record alone, and `ChoiceHistoryTest`.

**Cost.** Whoever edits the file to take a narrowing back must raise `source.revision` too. No fix can spare that, since the edited file equals the old one byte for byte. Other edits need nothing.
Release 0.3.0 cannot read a file that has the setting.

**Not taken.** The file's time changes with each copy. The node's folder does not know whether the file was edited or put back.

**What stays.** Choices that were replaced under 0.3.0 or earlier are not known, and [any file without a revision counts as one](old-file-after-an-upgrade.md).

**Tried to break it.** Replacing an exclusion by a wider pattern [was refused too](wider-exclusion-refused.md). An exclusion that was made under 0.3.0 [was still lifted](old-file-after-an-upgrade.md).

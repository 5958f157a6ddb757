# A file that lost a line lifted the first exclusion

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** An exclusion was given to the first `up`, and its line was later lost from the cluster's file. Capture copied the column, under a healthy `status`.

**Cause.** Only what [an earlier choice](old-file-lifts-an-exclusion.md) had let in needed a confirmation, and there was no earlier choice.

**Fix.** Emptying a list of exclusions always needs one. Taking one pattern of several out of a line still counts as meant, unless an earlier file lacked it too, and the manual now says so.

**Test.** `ChoiceHistoryTest.aFileThatHasLostItsFirstExclusionsNeedsOneToo`.

**Cost.** Whoever removes the last exclusion by editing the file must raise `source.revision`.

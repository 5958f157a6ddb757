# `up --set` of anything else confirmed what an old file lacked

**Found by** an independent tester (a model), reading how exclusions are taken back.

**Cause.** `up --set` raises the revision for any change of the choice. With an old copy of the file, that also lifted an exclusion which had been added since by editing it.

**Fix.** The raised revision confirms only what the command itself lets in.

**Test.** `InstallIT.anotherChangeDoesNotConfirmWhatAnOldFileLacks` fails without it.

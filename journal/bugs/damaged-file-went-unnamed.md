# A damaged file failed its reads for good, while `status` was healthy

**Found by** an independent tester (a model), on promises.

**How it showed.** One byte of a data file was changed in the bucket. Reads got `XX001`, and nothing was named or copied again.

**Cause.** Apply compared only names and sizes, and the node that met the damage told nobody.

**Fix.** A reader leaves a marker under `suspects/`. Apply checks that object's checksums itself, and records the wrong range as a loss (`Damage`). Capture copies the table again only if it still gets those wrong bytes. Unmerged changes are checked when their round fails.

**Tests.** `LostFilesTest.aFileThatAReaderSuspectsIsReportedWhileItIsDamaged` and `changesThatAreDamagedBeforeTheirMergeCountAsLost`, and `MirrorFollowerTest.aDamagedObjectFailsTheReadUntilItIsRepaired`.

**Later.** [Other readers and other kinds of file](damage-that-apply-meets.md) followed.

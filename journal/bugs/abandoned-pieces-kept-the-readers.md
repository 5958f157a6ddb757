# Slow pieces of abandoned copies kept all other tables waiting

**Found by** one failure of `MaterializedViewTest.aViewThatIsRefreshedDuringItsCopyHoldsUpNeitherTheStartNorANewCopyOfEverything` on busy cores. That run kept no log of capture, so its cause is inferred.

**How it showed.** Each refresh of a view started its copy over, and left a slow piece running. Once those had all of `source.copy_workers`, no other table was copied.

**Fix.** A piece whose sweep has ended does not start. One that still runs 2 s later is cancelled, and its thread connects anew.

**Test.** `MaterializedViewTest.slowPiecesOfCopiesThatWereGivenUpKeepNoOtherTableWaiting` builds that order directly.

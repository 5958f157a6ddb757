# A store whose conditional create is not atomic was accepted

**How it showed.** `up` sent its two creates one after the other. A store that looks for the key and writes later passed, and on it two writers can own one slot of a log.

**Fix.** `CreateRace` also races 24 pairs. `up` runs it for new and existing clusters. So does each writing node when it starts on an outside store, and it ends if the store fails, since a cluster on several machines never runs `up`.

**Test.** `CreateRaceTest`.

**Not covered.** A node starts while its test runs, so that it can start while the store is away. A store whose race is rarer than about one in ten can pass.

**A later step.** A writer now reads its own slot beside the two before it, and does not try one that is another's. So a stale writer overwrites nothing even if the store ignores the condition (`ChainTest.aStaleWriterOverwritesNothingThoughTheStoreIgnoresTheCondition`). That costs one more small request for each entry, beside the others.
Two writers that both find the slot empty can still both win. Reading the slot back would only narrow that, since the second write may land at any later time.

**Why no test and no protocol closes it.** A finite test passes a store whose race is rarer than the test is long. And where a create may land on any key at any later time, no slot that two writers have tried is ever final.
Writers could keep to keys of their own and agree as in Disk Paxos, but every reader would then have to list each slot's rivals and repeat that agreement, at every check of the head. That is another format, and was not built.

**What is done instead.** The race is noticed and mended. A writer whose last entry was replaced used to wait for ever, for a bucket that "has gone back". It is now fenced, and takes over from the real head (`ChainTest.aWriterWhoseEntryARivalHasOverwrittenIsFenced`).
An entry that was replaced after its successor was written breaks a link, at which readers stop. `LogFit` now follows the links of the unmerged entries, so capture's next start begins the logs again, from the source's rows. So it does for a damaged entry (`MisfitLogsTest`, `OVERWRITTEN_BATCH` and `DAMAGED_BATCH`).

**What stays.** The feeds' entries are lost then, though readers are told. Users and own views have no source to come from. It was not tried on a real store with that fault. An atomic create is therefore a requirement, and the test that expected a race of one in a thousand to be found is gone.

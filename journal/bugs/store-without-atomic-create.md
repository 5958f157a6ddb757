# A store whose conditional create is not atomic was accepted

**How it showed.** `up` sent its two creates one after the other. A store that looks for the key and writes later passed, and on it two writers can own one slot of a log.

**Fix.** `CreateRace` also races 24 pairs. `up` runs it for new and existing clusters. So does each writing node when it starts on an outside store, and it ends if the store fails, since a cluster on several machines never runs `up`.

**Test.** `CreateRaceTest`.

**Not covered.** A node starts while its test runs, so that it can start while the store is away. A store whose race is rarer than about one in ten can pass.

**A later step.** A writer now reads its own slot beside the two before it, and does not try one that is another's. So a stale writer overwrites nothing even if the store ignores the condition (`ChainTest.aStaleWriterOverwritesNothingThoughTheStoreIgnoresTheCondition`). That costs one more small request for each entry, beside the others.
Two writers that both find the slot empty can still both win. Reading the slot back would only narrow that, since the second write may land at any later time.

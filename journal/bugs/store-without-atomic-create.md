# A store whose conditional create is not atomic was accepted

**How it showed.** `up` sent its two creates one after the other. A store that looks for the key and writes later passed, and on it two writers can own one slot of a log.

**Fix.** `CreateRace` also races 24 pairs. `up` runs it for new and existing clusters. So does each writing node when it starts on an outside store, and it ends if the store fails, since a cluster on several machines never runs `up`.

**Test.** `CreateRaceTest`.

**Not covered.** A node starts while its test runs, so that it can start while the store is away. A store whose race is rarer than about one in ten can pass.

# Tests without a bound, and a wait that waited for nothing

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** One test looped for 30 minutes past its `@Timeout` (T7). `MemoryIT` got `42P01` for a table that it had just created (T9).

**Cause.** JUnit's limit only interrupts, and most tests had none. `TestCluster.mirrorAfter` set `min_position` without a time-out, and read nothing, so closing it at once waited for nothing.

**Fix.** Every test runs on a thread of its own, and fails by name after 5 minutes, or 10 with a cluster. Each test JVM is ended after 45. `mirrorAfter` reads once, under a `statement_timeout`.

`@KnownBug` marks a test that shows an open bug: it counts as skipped while it fails for the stated reason, and fails the build if it passes or fails otherwise. `KnownBugTest` checks each case.

**Tried to break it.** A second reader found that `mirrorAfter`'s own read took over the wait for `min_position` from its callers, and checked nothing. It now asserts the position.

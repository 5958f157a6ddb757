# An interrupted `postgres install` left capture down

**Found by** a tester (a model) who read the command. No release had it.

**How it showed.** `install` with a new exclusion waited for a lock, and got `SIGTERM`. Capture stayed down, and nothing had said that it was stopped.

**Cause.** Capture was started again in a `finally` block, which a signal skips.

**Fix.** A shutdown hook starts it too (`CaptureRestart`). Since nothing runs after `SIGKILL`, the command also names each node before it stops it, and says that `up` starts it.

**Test.** `InstallIT.startsCaptureAgainWhenItIsInterrupted`.

# S6, in capture: an `Error` in a task was swallowed

**Found by** the model that mended capture, by reading.

**How it showed.** By reading. A thread that dies now ends its process, but several of capture's did not die.

**Cause.** The stream's receiver turned an `Error` into an exception. `Capture` logged one that came out of a future, and resumed. Three tasks kept theirs in a future that nobody read:
the poll of apply's progress, the question for the source's position, and the stretch finder's step ahead.

**Fix.** Each lets it reach a thread's top. Copies, surveys and the audit already hand theirs to capture's thread.

**Test.** `CaptureTest.anErrorInABackgroundTaskIsNotSwallowed`, for an upload and for the poll. Both cases failed without the fix. The receiver, the question and the finder have no test.

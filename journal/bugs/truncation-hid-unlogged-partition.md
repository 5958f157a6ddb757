# Truncating or removing a partition hid that it had been unlogged

**Found by** reading the code (a model). It was a known issue without a test. The forms with a drop, a detach or a load after the truncation came up while it was fixed.

**How it showed.** A partition was changed while it was unlogged unannounced, and then truncated, dropped or detached while capture was behind. Its old rows were served in between. A load that followed the truncation was missing until the table had been compared.

**Cause.** A truncation explained any new file, and the file of a partition that had left was not looked at.

**Fix.** [A trigger](../hidden-ddl.md#what-nobody-can-tell) records each truncation's files. A partition that leaves with another file is closed until it has gone.

**Test.** `HiddenDdlTest.theTruncationOfAPartitionDoesNotHideThatItWasUnlogged`, `theRemovalOfAPartitionDoesNotHideThatItWasUnlogged` and `aTruncationDoesNotExplainALoadThatWasNotLogged`, which fail without the fix.

**Cost.** One more trigger on each partition without a table for large values. Where it is absent the bug remains, and has a test marked `@KnownBug`.

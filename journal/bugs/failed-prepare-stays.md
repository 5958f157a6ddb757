# A prepare that failed kept its statement

**Found by** a tester (a model) of the core, in recorded runs under faults.

**How it showed.** In a `REPEATABLE READ` block a prepare got `72000` or `57P03`. Every later prepare of that name on the connection got `42P05`. No release had it.

**Cause.** The statement was stored at Parse, and the block's position was fixed at Sync, which could fail.

**Fix.** The position is fixed first, unless the statement's Bind has already arrived. `PREPARE` does likewise.

**Test.** `MessageFuzzTest.aPrepareThatGetsNoSnapshotLeavesNoStatement`, which fails without the fix. The fix has no cost.

**Tried to break it.** On a real node, a Parse and a `PREPARE` each timed out while their block waited for a position. Both names could then be prepared. Pipelines were not tried.

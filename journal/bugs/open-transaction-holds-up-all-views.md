# One open transaction kept every view from being described

**Found by** the model that [checked the promises](../promise-checks.md).

**How it showed.** Beside an open `CREATE VIEW`, another view stayed readable after its owner had lost the privilege, and `status` was healthy. No release had it.

**Cause.** One lock ordered capture's notices after those of the triggers, for all views. At first it was an advisory lock, which [any role could hold](a1-owner-code-as-superuser.md).

**Fix.** Each view has a lock of its own: a row in `view_locks`, inserted and deleted at once. An exclusion constraint makes capture's row conflict with any other for that view until its transaction ends, while the triggers' rows
never conflict with each other. Only Tidewater's role can write there, and it needs no rows that a crash would lose. `status` names a view that has waited for 5 s.

**Test.** `ViewDescriptionTest.anOpenTransactionHoldsUpOnlyTheViewsThatItTouchedAndTheyAreNamed`, which failed before.

**Left.** A view that is itself locked, or whose table is, keeps its last description meanwhile, or is absent if it had none, but [a lost privilege closes it](locked-view-stays-open.md). Reads of other relations do not wait for it.

**Tried to break it.** A revocation did not reach a view whose other table was locked. That is [mended](locked-view-stays-open.md), on versions 15 and 18.

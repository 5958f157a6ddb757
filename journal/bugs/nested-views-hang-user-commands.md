# Views that nobody read kept the owner from revoking a grant

**Found by** the model that [checked the promises](../promise-checks.md).

**How it showed.** With 24 views that each join the one before with itself, `user revoke` gave no answer in 100 s. No release had it.

**Cause.** The command read `tidewater.views`, which translates every view for its `problem`. Only the analysis' 500,000 steps bounded each of those.

**Fix.** The commands read a list of names and ids that translates nothing. A statement may expand views 1,000 times, and gets `54001` past that. Each expansion is charged to the statement's memory.

**Test.** `ViewsIT.viewsThatMultiplyAreRefusedAndKeepNobodyFromRevoking`. Before, it failed after a minute, at the read of the deepest view.

**Cost.** The limit of 1,000.

**Tried to break it.** With 30 doubling views, a chain of 300 and 40 that group, `user revoke` took under 5 s on a loaded machine. The deepest doubling view got `54001`, and the others answered. Reading `problem` for all 377 views took 15 s.

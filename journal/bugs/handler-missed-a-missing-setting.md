# In the companion, a handler did not catch a missing setting

**Found by** an independent tester (a model), who read the code and aimed at it on a real cluster.

**How it showed.** The usual function that gives null for a missing setting failed with `42704`.

**Cause.** The companion lacks some of the source's objects and privileges, so it raised every `42704` and `42501` again.

**Fix.** A handler gets the error of an application's missing setting. One that would catch `42501` gives `0A000`.

**Test.** `tenant_or_none` and `payroll` in `CompanionIT`.

**Left.** An error of a policy, while the mirror scans a table for the function, still ends the statement.

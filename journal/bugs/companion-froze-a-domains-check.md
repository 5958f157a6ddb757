# The companion froze the time and the settings in a domain's check

**Found by** an independent tester (a model), on an application's functions.

**How it showed.** `CHECK (VALUE <= now())` refused every later time, and a tenant's domain accepted the id of the workspace's first tenant.

**Cause.** Those functions are immutable in the companion. PostgreSQL keeps a domain's checks with their constants computed, and no `DISCARD` clears that.

**Fix.** Such a check is declared as a function in PL/pgSQL, whose plan ends with the statement.

**Test.** The lines of `companion-scripts.sql` on `past` and `own_rate`. The first failed before. The second failed only in an earlier form, which was refused anyway.

**Cost.** One call for each value that is cast to such a domain.

# An idle transaction made the slot hold log without bound

**Found by** an independent tester (a model), on the guard.

**How it showed.** Beside a transaction that had written and stayed open, the slot held many times `source.max_backlog`. Nothing was refused, and `status` was healthy.

**Cause.** The bound counted only log that the mirror had not confirmed. PostgreSQL keeps all log since the oldest open transaction's first write.

**Fix.** [Beside a long transaction](guard-refused-beside-a-current-mirror.md), `source.max_backlog` counts all log that the slot holds, as its description says. So do the throttle, `status` and the metrics of the guard.
PostgreSQL lets confirmed log go only at a restart point, which version 15 writes every 15 s. So capture writes one each second once the slot holds a quarter of the bound.

**Tried first.** A second limit of four times the setting, and at least 256 MB, so that a long transaction would seldom stop the application. An independent check (a model) rejected it: who sizes the disk by the setting would still see it fill. The test had been changed to fit.

**Test.** `GuardTest.logThatAnIdleTransactionHoldsCountsTowardsTheBound`, which has its first workload again.

**Cost.** A transaction that stays open for the whole bound stops writes while the mirror is current: three minutes at the benchmark's peak, nine hours at 1 MB a second. Under 3 MB of log a second and a bound of 32 MB, the slot held 12 MB at most on versions 15 and 18.

**Later.** The marks were functions, so none was written while an event trigger refused capture's DDL. They are now rows of an unlogged table (`GuardTest.anIdleTransactionCountsThoughAnEventTriggerForbidsTheMarks`). And once the mirror is half the bound behind, any open writer makes all held log count, since a stopped capture makes no marks. A crash or failover empties that table, so a transaction that is older than every mark counts too (`aPreparedTransactionStillCountsAfterACrash`).

**Still open.** A mark comes only once a second (`anIdleTransactionCountsRightAfterABurstOfLog`).
Counting from the restart point whenever the marks are old was weighed and not built: they are also old after a burst of log, so the guard would again refuse writes beside a current mirror.

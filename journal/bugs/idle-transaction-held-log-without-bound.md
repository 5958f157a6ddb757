# An idle transaction made the slot hold log without bound

**Found by** an independent tester (a model), on the guard.

**How it showed.** Beside a transaction that had written and stayed open, the slot held many times `source.max_backlog`. Nothing was refused, and `status` was healthy.

**Cause.** The bound counted only log that the mirror had not confirmed. PostgreSQL keeps all log since the oldest open transaction's first write.

**Fix.** The guard also refuses writes once the slot holds four times `source.max_backlog`, and at least 256 MB. `status` is unhealthy from one time.

**Rejected.** Refusing at one time, as the tester asked and the bug's first test did. At the benchmark's peak, any transaction of three minutes would then stop the application while the mirror is current.

**Test.** `GuardTest.logThatAnIdleTransactionHoldsIsBoundedToo`.

**Cost.** Past half of that limit, each writing statement reads the slot's state.

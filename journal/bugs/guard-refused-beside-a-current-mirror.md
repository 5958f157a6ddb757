# The guard refused writes beside a current mirror

**Found by** CI, in `GuardTest.theBoundCanBeRaisedAndLiftedWhileTheStoreIsAway` on PostgreSQL 18. No release had it.

**How it showed.** A write got "the mirror's slot holds more than source.max_backlog of log", with no backlog and no open transaction.

**Cause.** [The fix for idle transactions](idle-transaction-held-log-without-bound.md) counted all log since the slot's restart point, which trails by seconds even in a healthy slot.

**Fix.** The bound counts unconfirmed log. It counts from the restart point only while a transaction has lasted for half the bound.
To tell that, capture keeps a transaction number for each of the last six eighths of the bound, and the guard compares them with its snapshot's oldest. `status` and the metrics use the same count.

**Rejected, by reasoning.** Asking whether any transaction is open: in a busy database one always is. The slot's `catalog_xmin`: it can rest below the transaction that holds it. `pg_stat_activity`: it hides other roles' times, and has no places in the log.

**Test.** `GuardTest.logThatAnIdleTransactionHoldsCountsTowardsTheBound` writes at once after the rollback, beside a young transaction. `pastTheBoundTheGuardRefusesWritesUntilTheMirrorHasCaughtUp` writes as soon as the mirror has confirmed.

**Cost.** One more function is replaced at each eighth of the bound. Far from the bound, a statement does what it did.
A transaction is seen at the next mark. If capture stops before that, the slot can hold an eighth more than the bound, and if half the bound is written within capture's tick of a second, half more. While an event trigger forbids capture's DDL, no mark is made, and a newer transaction does not count.

# S2: a commit that PostgreSQL cannot decode stopped capture for good

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** After a migration that rolled DDL back to a savepoint, or a row past 1 GB, capture read the same log for ever.

**Cause.** Only two errors counted as lost log.

**Fix.** `SlotReader` now lists the errors that do not: those of the connection, of conflicts, of resources, of an operator and of the operating system. Any other error of a running stream is tried again
without streaming, since an open transaction may still abort or decode whole. The third in a row after the same commit counts as lost log. Every table is then copied again, and `status` quotes the error.
A catch-up that fails in any way gives way to the stream, which decides.

**Test.** `HardLogTest.aCommitThatCannotBeDecodedLeadsToANewCopy` logs an enum value that has no label. Without the fix the mirror stood still.
The outside checks `undecodable-commit-stops-forever` and `row-past-1gb-stops-forever` pass.

**Costs.** All feeds start anew. A sender that runs out of memory or disk is retried without end, because the operator can mend that and keep the feeds; dropping the slot is the other way out.

**Tried to break it.** PostgreSQL's senders were cancelled or ended twelve times in a row behind a commit of 300,000 rows. Capture went on without a new copy. But any role could bring one about in [a database without UTF-8](message-without-a-form-in-utf8.md), which is fixed. Both outside checks hold.

# Repeated DDL made a commit undecodable

**Found by** random migrations, as `unexpected duplicate for tablespace`. An independent tester (a model) found a cause.

**How it shows.** A transaction rolls DDL back to a savepoint, `pg_class` is vacuumed, and the transaction writes a row and repeats the DDL. PostgreSQL cannot decode the commit, and every table is copied again. No row is wrong.

**Cause.** The new row of the catalog takes the place of the undone one. Before 15.20, 16.16, 17.12 and 18.7, the sender gives it the undone row's command number, and so sees it beside the row that it replaces.

**Not fixed.** It fails whether the transaction is streamed or read whole.

| way round | why not |
|---|---|
| Start decoding after the rollback | No restart point lies inside an open transaction. |
| Keep vacuum from the undone row | Rows of aborted transactions are removed whatever a slot holds. |
| Pass over the commit, and copy only its tables | Only decoding tells which those are. |

`postgres check` now names the release that decodes it.

**Test.** `HardLogTest.ddlThatIsRepeatedAfterARollbackAndAVacuumCopiesNothing` is marked as a known bug, and checks that the rows come out right.

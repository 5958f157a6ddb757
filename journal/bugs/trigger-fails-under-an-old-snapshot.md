# The event trigger failed the application's DDL under an old snapshot

**Found by** a tester (a model) who ran 213 pairs of DDL, the second under `REPEATABLE READ`.

**How it showed.** 20 pairs got `21000` from the trigger, on partitioned tables, views and enums. `SET UNLOGGED` of a partition that another had detached got `55000`. No row was wrong. `ALTER VIEW` after another's `GRANT` had worked in 0.3.0.

**Cause.** DDL acts on the newest catalog, while the trigger's queries read the transaction's snapshot. They see a row twice once both transactions have changed it, see rows that are gone, and miss new ones. An index scan finds only one of two versions on a page, so a test on a fresh catalog could pass.

**Fix.** No scalar subquery that the trigger runs counts on one row of a catalog. Whether a relation exists, what a name means and whether a table is published are asked of the newest catalog. Under an old snapshot a table is prepared and described in a subtransaction. If that fails for any reason but a lock or a conflict, it is left to capture and copied again.

**Test.** `ApplicationWinsTest.ddlUnderAnOldSnapshotWorksWhateverItSeesTwiceOrNotAtAll`.

**Cost.** One subtransaction for each table that such DDL touches.

**Failed tries.** [Mending only the subqueries that had shown](view-search-failed-old-snapshots.md).

**A new tester (a model) tried the code at `8cc60f23`.** Two runs of 70 s of random DDL and writes, on 15 and on 18 with four kills of capture, had 390 commits under an old snapshot; 2,211 states that readers saw equalled the source's, and an excluded column stayed out of reads. Such DDL can still leave a table with no replica identity, so that the application's updates fail.

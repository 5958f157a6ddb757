# Mirrors that earlier releases had damaged

**Problem.** Up to 0.3.0 capture could lose rows in silence, and the audit's samples find a few wrong rows only by chance. Copying everything at the upgrade would make every table unreadable, and restart every feed.

**Fix.** A catalog that an earlier release stored has all its tables counted as unproven. `Recheck` compares their digests with the source's at one position, as `verify` does, in the background. A table that differs is copied again. The list is in the catalog, so a restart goes on with the rest.

**Test.** `AuditTest.afterAnUpgradeEveryRowIsComparedOnce` hides one delete in each of two tables, and strips the stored catalog to the fields of 0.3.0.

**Cost.** One read of each table on both sides, over one connection, with a snapshot that lasts as long as the table takes. A table is served until its turn.

**Tried to break it.** Clusters of 0.3.0 on 15 and 18 kept the old name in a `regclass`, and were upgraded. Each copied that table again; on 15 the log shows that this comparison found it, within seconds. On 18 no other table was copied.

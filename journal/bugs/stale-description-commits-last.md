# When DDL overlapped, an older description committed last, and the mirror believed it

**Found by** a tester (a model) who read how descriptions are ordered.

**How it showed.** With `VALIDATE CONSTRAINT` open during a swap of two schemas, `s.t` gave the retired table's rows. A column grant was ignored, an added label got `22P02`, and a table that was created during a schema's rename kept the old name. Each lasted until the audit next described the table, up to 22 s.

**Cause.** Descriptions were ordered only by `ACCESS SHARE`, which two transactions can hold at once. Renaming a schema, adding a label and granting a column lock no table.

**Fix.** Each description carries its writer and its snapshot, and those changes are told on their own (`SharedChange`). `Authorship` keeps the last writer of each object in capture's catalog, so across a resume too. `Overlaps` amends a description that missed a change, and a table or view that a change missed, at the later commit. Of two overlapping words on privileges the stricter holds until a fresh description comes. A lock at the source was not tried: it would make DDL wait for open and prepared transactions.

**Test.** `OverlappingDdlTest`, whose cases all failed before.

**Cost.** Notices and capture's catalog have new fields, and older ones are read without them. An enum's name [followed later](enum-stale-under-an-old-snapshot.md).

**Tried to break it.** About 200 random pairs of overlapping DDL on PostgreSQL 15 and 18 gave no wrong rows. Views over a renamed enum or schema were refused, which is a bug of its own. A partition that is dropped while DDL on its root is open [made the audit copy the table again](audit-blames-a-right-table.md). A schema that is renamed into an exclusion [broke it](renamed-schema-leaks-new-table.md).

# W9: a new copy deleted a table's grants

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** After a migration that made capture copy a table again, its analysts got `42501`. A lost slot took every table from every user.

**Cause.** Grants hold the mirror's id of a table, and each copy has a new one. The attribute `first_id` had mended this only for a table
that is replaced while capture follows the log. It was still lost with the slot, and when a table left the mirror for a while (`SET UNLOGGED`, out of the role's reach). So were views' ids.

**Fix.** Capture's catalog remembers what left without being dropped (`Absentees`), by oid and name, and gives it its first id when it returns.
A name alone never counts. An oid alone counts only when the server has run as a primary since before the last published commit, because a restored server gives the same oids to other tables.

**Test.** `IdentityTest`, on PostgreSQL 15 and 18. Both cases failed before the fix. One makes a restored server give a granted table's oid to another table.

**Costs.** A table loses its grants by name if it is renamed while it is out of the mirror, or while the slot is lost on a server that has restarted or ever recovered.
So does every table of a database that was loaded from a dump, which has new oids. The stored catalog has a new field, `absentees`. Grants that 0.3.0 lost cannot be recovered.

The outside check `grants-lost-on-copy` holds.

**Tried to break it.** A grant outlasted three new copies after lost files, and a restore of the bucket, and did not pass to a table made since that backup. But [a revoked one came back](revoked-schema-returns.md). The outside check holds.

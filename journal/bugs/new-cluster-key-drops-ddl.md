# After a change of the cluster's key, capture ignored the DDL that it had not read

**Found by** a tester (a model) who changed `secret.cluster_key` as the manual says, while the application ran. By reading, 0.3.0 had it too.

**How it showed.** At positions after a swap of tables, a rewrite and a dropped partition, `live` had invoices without shipments and old values, until the audit copied those tables again. A `regclass` stayed wrong.

**Cause.** The prefix of notices is derived from that key. Capture installed the new one, and took the unread notices for another program's.

**Fix.** A database keeps the prefix that it was installed with, and capture reads it there at each resume.

**Test.** `InstallationTest.aNewClusterKeyLosesNoUnreadDdl`.

**Cost.** A new key no longer changes the prefix. That is not what proves a notice: [its receipt is](a2-reader-forges-notices.md).

**Tried to break it.** A new key, an upgrade from 0.3.0 and unread DDL came at once. The DDL was followed, and nothing was copied.

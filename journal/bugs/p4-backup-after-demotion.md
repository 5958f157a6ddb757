# P4: a backup did not restore once `SUPERUSER` was taken back

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** `pg_restore` failed at `ALTER EVENT TRIGGER … OWNER TO`.

**Cause.** The event triggers belonged to the mirror's role, and PostgreSQL gives them only to a superuser.

**Fix.** A superuser's installation gives them to the bootstrap superuser, who cannot be demoted in PostgreSQL 16 and later. The role still owns their function, so it can upgrade and uninstall.

**Test.** `ApplicationWinsTest.aBackupRestoresOnceTheRoleIsNoSuperuser` failed before, on 15 and 18.

**Limit.** A role that was demoted before the upgrade cannot give them away. It needs `SUPERUSER` for one `postgres install`.

The outside check `backup-does-not-restore-after-demotion` holds.

**Tried to break it.** A tester (a model) had a member of `pg_read_all_data` dump the database after the demotion, on 18. A superuser restored it without an error, and tables without a key could be updated in the copy.

# A pool read another role's temporary table

**Found by** an independent tester (a model), who compared sessions with PostgreSQL.

**How it showed.** After `RESET ROLE`, a `NOINHERIT` user read what it had copied under a tenant's role.

**Cause.** In the companion, a user inherited from every role that it had taken.

**Fix.** It takes roles through one that passes on nothing. Before each statement, the acting role gets or loses the privileges of the tables' owners, as the source says.

**Test.** Dialogues under "Temporary tables" in `SessionsIT`, which failed before.

**Cost.** A superuser's role cannot use the tables of the user who took it, since that grant would form a circle.

A second tester (a model) found that a temporary view applied its reader's policies, not its owner's. Views are now refused once another role has created one.

# A prepared statement sent other columns after a migration

**Found by** an independent tester (a model), who compared sessions with PostgreSQL.

**How it showed.** A client that sent no Describe read values under the wrong names. A prepared `FETCH` was refused once its cursor had other columns.

**Cause.** Only describing a statement fixed its columns, and it fixed those of every kind.

**Fix.** They are fixed when it is prepared, or by the run right behind that. `FETCH` and `EXECUTE` have those of their target.

**Test.** Dialogues under "Prepared statements and portals" in `SessionsIT`, which failed before.

# A word was taken for a temporary table

**Found by** an independent tester (a model), who compared sessions with PostgreSQL.

**How it showed.** With a temporary table `name`, `SELECT setting, name FROM pg_settings` was refused. `COPY t` took a temporary table's columns where `t` meant the mirrored one, and a prepared `COPY` kept the columns that the table once had.

**Cause.** Neighbouring tokens decided what is a table, and `COPY` listed the columns when it was prepared.

**Fix.** `TemporaryNames` translates a statement that shares a word with one, under a search path that has them. `COPY` looks up its table at each run.

**Test.** Dialogues under "Temporary tables" in `SessionsIT`, which failed before.

**Cost.** Such a statement is translated once more each time that it is prepared or run.

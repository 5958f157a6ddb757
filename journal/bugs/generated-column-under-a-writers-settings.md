# A stored generated column could differ for a writer's settings

**Found by** a tester (a model) who compared answers with PostgreSQL 15's.

**How it showed.** With `g text GENERATED ALWAYS AS (f::text) STORED`, a row that was written under `extra_float_digits = 0` has `0.3` at the source. The mirror answered `0.30000000000000004`. So did bytes under `bytea_output = escape`.

**Cause.** Before version 18 the log lacks the column, and queries compute it. PostgreSQL calls the printing of floats and bytes immutable, though it follows the session.

**Fix.** The log does not have a writer's settings, so no value is certain. `ComputedColumns` analyzes a stored column's expression once more with those two settings unknown, and refuses the column if that fails.

**Test.** The table `printed` in `generated-columns.sql`, which failed without the fix.

**Cost.** Such a column gets `0A000` before version 18, also where all writers have the default settings.

**A tester (a model) who read this fix** found that the text of an `ltree` was refused too. The mirror cannot see into an extension's type, and `cube` does print floats, so `ConventionRules` lists those that are safe. The types of `ltree` are now among them (the table `paths`).

**A new tester (a model) tried the code at `94f2e61d`.** The first case passes; 47 stored expressions under a writer's odd settings on 15 and 18, and 29 virtual ones on 18, were right or refused. A stored `ltree::text` is now refused needlessly, and `max(oidvector)` differs from the source's. Existing cases only gained lines.

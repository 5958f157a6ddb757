# A virtual column's value was cut to its length

**Found by** a tester (a model) who compared answers with PostgreSQL 18's.

**How it showed.** For `code varchar(2) GENERATED ALWAYS AS (s) VIRTUAL` and `s = 'abcdef'`, the source gives `22001`. The mirror answered `ab`.

**Cause.** Capture wraps the expression in a cast, which cuts. PostgreSQL assigns, which may cut only spaces. A stored column is not affected, since the write fails.

**Fix.** `ComputedColumns` fails the row if the outermost cast of a virtual column loses more than spaces. That covers `char`, `varchar` and their arrays.

**Test.** The table `codes` in `virtual-columns.sql`, which failed without the fix. Such a column's expression is now computed up to three times.

**A new tester (a model) tried the code at `94f2e61d`.** The first case passes; 47 stored expressions under a writer's odd settings on 15 and 18, and 29 virtual ones on 18, were right or refused. A stored `ltree::text` is now refused needlessly, and `max(oidvector)` differs from the source's. Existing cases only gained lines.

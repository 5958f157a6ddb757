# `"char"` values over 127 were ordered by their escapes

**Found by** a tester (a model) who compared rare types across an upgrade.

**How it showed.** `ORDER BY k` put `(-1)::"char"` between `A` and `]`, and `k > 'a'` missed it.

**Cause.** Such a value is held as the text `\377`, which was compared as text.

**Fix.** The ordering key of a `"char"` begins with its length. A scan sees only that call, and so does not prune by the text's order.

**Test.** `PostgresIT.mirrorsPgbenchIntoMinio` orders and compares all 256 values, as a primary key.

**Cost.** A range of `"char"` values skips no files and uses no index. Equality still does.

**Tried to break it.** Of 21 queries, 18 agreed and three got `0A000`, as in 0.3.0.

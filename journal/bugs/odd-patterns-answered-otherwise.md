# Odd patterns silently got other answers

**Found by** a comparison with PostgreSQL 18 of 18,000 patterns and inputs that were strung together from pieces. The generator of queries draws only well-formed ones.

**How it showed.**

- `SIMILAR TO` took `\"` for a quotation mark, where PostgreSQL takes it for a marker that matches nothing. A last lone escape failed. By reading, `[]%]` did not match `%`.
- A regular expression that repeats nothing or an anchor, such as `{2}a` or `$*`, was answered, where PostgreSQL fails.
- `to_char` printed a last `FM`, and dropped the suffix of `MSth`. The new test then found `SP` and `OFth`.

**Cause.** Each rewrite passed on to Java whatever it did not know.

**Fix.** A `SIMILAR` pattern is divided into parts that are known to mean the same, and any other goes to the companion. That replaces the check that only `substring` had. A quantifier needs an operand and a count of at most 255. `to_char` reads its prefixes and suffixes as PostgreSQL does.

**Test.** `OddPatternsTest`, whose three cases failed before. Two runs of 60,000 patterns of each kind differ once: PostgreSQL finds no `(a)*?\1|\Z` in `aa`, though every text has an end. We keep our answer.

**Also compared,** with no other rows: every function, operator, aggregate and cast of PostgreSQL 18's catalog that takes up to three arguments of 33 types, on awkward values, in Java and in DuckDB.
Only `min` and `max` of equal values differed, which the manual allows. `round` and `trunc` to over two billion places fail with `22003`.

# The companion's columns lacked their modifiers

**Found by** an independent tester (a model), who compared sessions with PostgreSQL.

**How it showed.** A temporary copy of a `timestamp(0)` column, or a variable of its `%TYPE`, kept fractions that PostgreSQL rounds away.

**Cause.** Columns were declared with the dialect's types, which keep modifiers only for numerics and strings.

**Fix.** They get the modifier that the catalog has from the source.

**Test.** Dialogues under "The companion's declarations" in `SessionsIT`. They repeat the tester's cases, which failed before.

A second tester (a model) found that generated columns still lacked theirs. Those are now read from the text of the type, which leaves out types that the codecs lack, such as `bit(3)`.

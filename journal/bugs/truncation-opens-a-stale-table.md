# A truncation opened a table whose description was stale

**Found by** the project's own tests: seed 21030 of `SeededMigrationsTest`.

**How it showed.** The audit found an old label in a table that had just been truncated.

**Cause.** A table whose description is in doubt is made pending, since its copy first compares that with the source. But a truncation ended any copy at once, and so made the table readable under the stale description.

**Fix.** A truncation ends only a copy that has made that comparison. Any other begins again.

**Test.** `OverlappingDdlTest.aTruncationDoesNotOpenATableThatAwaitsItsDescription` failed before, on 15 and 18, with a repair by the audit.

**Cost.** Such a table is readable a moment later, and rows that are loaded with its truncation are copied.

**Tried to break it.** A table that is reloaded without a pause [was then never copied](reloaded-table-is-never-copied.md).

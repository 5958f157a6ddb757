# A4: an excluded table was published under another name

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** `api_keys`, which was excluded, was renamed to `api_keys_old` and copied to the bucket. So was a detached partition of an excluded table, and an excluded table that was attached to a mirrored one.

**Cause.** `obstacle` compared only the present name of the root.

**Fix.** Each table and partition keeps the patterns that have ever named it, in the same records as [excluded columns](a3-exclusions-forgotten.md). While one of those is still set, the table is withheld, as is a table that it is a partition of. The DDL gets a warning,
`status` lists the table, and the new setting `source.allow_tables` lets it in. Tables that exist when the pattern is set get no trigger for this.

**Test.** `LastingExclusionsTest.theRowsOfAnExcludedTableStayOutUntilTheyAreAllowed`, with capture stopped during the DDL, and the mirror's role a superuser and not. It failed before, on 15 and 18.

**Cost.** A migration that fills a table under an excluded name, and then renames or attaches it, now needs `source.allow_tables`. Attaching takes the parent out of the mirror until then. A leak cannot be taken back, and this can.

The outside check `excluded-table-published-by-rename-or-detach` holds.

**Tried to break it.** A tester (a model) ran 17 migrations, each on a table older and one newer than the pattern, on 15 and 18: renames of tables and schemas, attaching and detaching at two levels and concurrently, inheritance and `SET LOGGED`. No excluded row was served.

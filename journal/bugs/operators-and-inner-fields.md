# New operators and some dropped fields did not hold back a later grant

**Found by** reading (a model), after [the fix for equal texts](same-text-over-other-objects.md).

**How it showed.** A cast changed what a quoted body gives, its view was granted, and `tidewater.as_of` gave the former values. Behind a backlog, a renamed composite showed its dropped field.

**Cause.** The record had no outline of operators and casts. Types were looked up by name, and tables' row types not at all.

**Fix.** Neither goes by names now. One outline stands for all own operators and casts, and counts for every quoted body. Each table has one for the dropped fields at any depth of its columns' types, which the source finds by oids.

**Tests.** `AsOfIT.aGrantOpensNoQuotedBodyFromBeforeAnOperatorOrCast`, and two more migrations in `MigratedRulesIT`.

**Cost.** After any new operator, as by `CREATE EXTENSION`, earlier positions hold back the policies that have a quoted helper.

# A variable of a column's `%TYPE` lacked its domain

**Found by** an independent tester (a model), [on an application's functions](rare-functions-differed.md).

**How it showed.** With `DECLARE v parcels.kg%TYPE = -1`, the companion answered where the source gives `23514`.

**Cause.** The companion's columns have only the types under their domains.

**Fix.** `DomainVariables` puts the domain's name in the place of `table.column%TYPE`. The names of domains follow DDL after some seconds, so a column's description now has its domain's oid, and only a name with that oid counts. Where the name cannot take that place, the function gets `0A000`: for a view's or a generated column, one with a collation, or a domain that the companion lacks.

**Not chosen.** Refusing every such function would refuse many that answer rightly. Giving the column its domain would test every stored row again, which a check on the time can fail.

**Test.** The line of `companion-scripts.sql` on `as_weight` and `packed`, whose second statement was marked as expected to fail before, and two cases of `CompanionIT.aFunctionThatWouldDifferIsRefused`.

**Cost.** Reading the column into such a variable tests the value again. So a stored value that the domain would refuse today gives `23514`, where the source passes it on. Until capture is upgraded, such functions get `0A000`.

**Still open,** and found while fixing this: a value of the table's row type, such as a `%ROWTYPE` variable, has no domains either. Nearly all such functions only read a row into it and answer rightly, and tokens do not show what else is assigned to it. `CompanionIT.aRowOfATableHasItsDomainsChecks` is marked as expected to fail.

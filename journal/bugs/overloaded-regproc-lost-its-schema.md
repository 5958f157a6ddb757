# A stored `regproc` of an overloaded function lost its schema

**Found by** a tester (a model).

**How it showed.** With `f(int)` and `f(text)` in `public`, a stored `regproc` printed `f`, where PostgreSQL prints `public.f`.

**Cause.** A stored name lost its schema if that was on the path, unless a relation or type hid it. The mirror knew no namesakes of other kinds. That also held for `regoper`, `regprocedure`, `regoperator`, `regcollation`, `regconfig` and `regdictionary`. And the types of arguments always kept their schemas.

**Fix.** Capture lists the objects of those kinds that share a name, if a column can name that kind. A query node works out from them what its path finds (`Namesakes`), and prints each argument as it does a `regtype`.

**Test.** `RareFormsIT.aStoredNameKeepsItsSchemaWhereANamesakeIsOnThePath` compares all seven types under six paths. It failed without the fix.

**Cost.** The attributes `namesakes.TYPE.NAME`, and one more look at the catalog, with the usual rest.

**What is left.** The list follows a change of namesakes, or the first such column, only with capture's next look (`andDoesSoFromTheCommitOfTheNamesake`). An event trigger could send it with the commit. That was not built: it would have to search all columns at each `CREATE FUNCTION`, or else log the namesakes in every database, of which a schema for each tenant makes thousands.

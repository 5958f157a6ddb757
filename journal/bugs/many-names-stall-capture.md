# Many different `regclass` values made capture fall behind

**Found by** a tester (a model) who read the fix of [unseen renames](unseen-ddl-that-the-outline-misses.md). No release had it.

**How it showed.** For 20 s, 200 commits a second each wrote the name of one of 2,000 tables. Capture needed 22 s more after the writes ended.

**Cause.** Each commit with a value that `NameCheck` had not traced since the last look cost a scan of the catalog, about 20 ms.

**Fix.** The eighth such call for a type since a look also traces all names of that type. From then on, arrays are checked by their elements.

**Test.** `MigrationTest.manyDifferentNamesTakeFewScansOfTheCatalogAndAreStillChecked` counted 202 scans for 201 commits without it.

**Cost.** One larger query for such a look, and a small one for each further commit with an array. Names of built-in objects and single `aclitem` values still cost a scan each, once for each look.

**Weighed, and not built.** Fetching only the list of new names once for each look would miss an object that takes a name between that fetch and the check that the name exists.

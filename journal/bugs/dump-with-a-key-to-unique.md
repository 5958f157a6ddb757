# A dump did not restore if a foreign key pointed to a unique constraint

**Found by** a tester (a model) of the clients.

**How it showed.** The restore got `42830` for such a key, and `42P07` for a table whose name has 63 bytes or that stood beside one called like its key.

**Cause.** The catalog lists every foreign key, but unique constraints are not mirrored. And each primary key was named by adding `_pkey` to its table's name.

**Fix.** A session of `pg_dump` is not shown those foreign keys, and is warned of each. Other tools still learn their joins from them. `KeyNames` shortens and numbers a key's name as PostgreSQL does.

**Test.** `GrantsIT.aDumpRestoresTheGrantedTablesAndNothingElse` has all three cases.

**Left.** A collation that only a view names is not dumped. Like the source's other types, it must be created before the restore.

**Cost.** None.

**Tried to break it.** A tester (a model) named a foreign key `<table>_pkey`, and the restore failed. `KeyNames` now avoids the names of foreign keys too.

# Long names were cut by their length in UTF-8

**Found by** a tester (a model) of the clients.

**How it showed.** In a `WIN1251` database a name may have 63 Cyrillic letters, but the mirror kept 31. Such a table or column got `42P01` or `42703`, and failed `pg_dump`.
If another column had exactly the cut name, a query, a view and a stored generated column used that one's values.

**Cause.** The lexer measured every name in UTF-8. It also cut a name in `U&"…"` before it had read the escapes.

**Fix.** `NameLength` measures as the source's encoding does. A client's names are cut when its message is split, as are those in `search_path` and in the input of `regclass`. Later readers, and those of the source's own definitions, keep up to 63 characters.

**Test.** `LexerTest.cutsLongNamesWhereTheSourceDoes`, and the case `encoding-win1252.sql`.

**In the `EUC` encodings** each character beyond ASCII at first counted as two bytes. Those of three or four are now measured by Java's tables, in the same test.

**Cost.** A statement with a long name beyond ASCII waits for a starting node to learn the encoding.

**Tried to break it.** A tester (a model) found that comparing a catalog's column with such a name got `0A000`, as did `current_schema`. In an encoding of one byte a cast to `name` now keeps 63 characters. The same tester found [a dump that failed](dump-failed-on-names-beyond-ascii.md).

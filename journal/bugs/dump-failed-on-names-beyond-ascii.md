# `pg_dump` failed on some names beyond ASCII

**Found by** a tester (a model) who read the fixes of [long](long-names-outside-utf8.md) and [unquoted](unquoted-names-not-folded.md) names.

**How it showed.** With an enum `état` or a domain `übel`, `pg_dump` got `0A000` and wrote nothing. In `LATIN5` so it did with an `İ` in a key's definition.

**Cause.** It asks `typname[0] = '_'`, and a `"char"` beyond ASCII is refused. And `pg_get_indexdef` and its kin picked their one text with `max`, which needs an order that such a character lacks.

**Fix.** A column's first byte is compared with an ASCII character by `starts_with`. The catalog's functions pick their text without comparing, and read the name of a privilege under the collation `C`.

**Tests.** `GrantsIT.aDumpRestoresTheGrantedTablesAndNothingElse`, and the case `encoding-win1252.sql`.

**Cost.** None.

**Tried to break it.** A tester (a model) found that a key's own name still ended the dump, such as `顧客_pkey` in `EUC_JP`: `pg_dump` orders indexes and constraints by name. It does not depend on that order,
so in its session `ORDER BY` takes a `name` by its UTF-8. Other sessions still get `0A000`. `encoding-win1252.sql` tests it.

**A new tester (a model) tried the code at `8cc60f23`.** 53 lookups each in WIN1252 and EUC_JP differed only by refusals and slight catalog details. In EUC_JP, dumps work with such names on enums, domains, views and schemas, but fail on a primary or foreign key's.

**A new tester (a model) tried the code at `94f2e61d`.** All nine cases with keys pass in EUC_JP; beyond that it was only read. Its case only gained a line.

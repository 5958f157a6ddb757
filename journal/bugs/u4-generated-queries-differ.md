# U4: errors that differed, and a generator that ran only under C

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** The last runs of [generated queries](../generated-queries.md) left four kinds of error open. The six before them had been mended, and are in `corpus/errors.sql` and `corpus/rewrites.sql`.

| case | cause and fix |
|---|---|
| An unused fallback that overflows `money` | PostgreSQL does not compute casts of `money` while it plans. Nor do we now. |
| `lead` of an array that is always null, with a default | The engine forgot the value's type. It is cast again. |
| `make_timestamptz` with a second of `-1e-9` | PostgreSQL checks the second after rounding it. |
| `i IN (1::real, 8.25e80)` | The cast of a candidate is now computed while planning. |

The journal did not keep the first three queries, so we wrote our own from its descriptions.

**Tests.** `corpus/mended.sql` and `corpus/errors.sql`.

**The generator** takes a locale, and draws series and `VALUES` in joins, expressions as keys of grouping sets, outer aggregates, whole rows, floats over any frame, and abbreviations of zones.

| fresh queries | locale | equal | refused | both failed | one skipped an error | different |
|---|---|---|---|---|---|---|
| 40,000 | en_US | 32,576 | 1,576 | 5,757 | 89 | 2: `date_trunc` takes `MSK` for the region with its summers. Mended. |
| 50,000, relational ones only | C | 48,418 | 1,230 | 349 | 0 | 3: `XX000` from the first fix of [S9](s9-queries-without-end.md). Mended. |
| 30,000, after both were mended | C | 24,574 | 1,087 | 4,256 | 83 | 0 |

**Open.** That is far from the million that was wanted. The machine was shared, and gave about 150 queries a second.

**Tried to break it.** Siblings of the four errors agreed with PostgreSQL 15. Another 850,000 [generated queries](../generated-queries.md), 450,000 of them in en_US, gave no wrong row and one `XX000`, which is open.

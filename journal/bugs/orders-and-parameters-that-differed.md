# Rare forms that rested on an order, a parameter or an empty vector

| form | cause | fix |
|---|---|---|
| The nearest ancestor by a recursion with `UNION`, or by a shared one | Only a correlated `UNION ALL` had a number for its rounds. A number would keep a `UNION` from dropping a row that came before. | Every recursion has one. It is the interval of 30n days less n months, so all rounds compare as equal and still tell their number. It is carried through subqueries and groupings of the recursive term. |
| `string_agg` over `unnest` of rows without a key | Nothing told two equal rows apart, so their elements mixed. | Such rows are numbered as they come. The number is computed only where the order shows, and filters still reach the scan. |
| Two windows with opposite orders | The first one was taken for the last sort. | The windows are ordered as `select_active_windows` does. |
| A set beside a null parameter | A parameter counted as never constant. | It may be one, so a null gets `0A000`. |
| A `bytea` or `name` parameter beyond ASCII, outside UTF-8 | The protocol layer read it as UTF-8. | Its text goes on to the translation, which knows the source's encoding. |
| The length of an empty `oidvector` as an array; `lag` with a default that starts at 1 | The type lost what it knew of the bounds. | Where it would, the query gets `0A000`. |

**Weighed for the recursion.** Refusing a `LIMIT` without an order would also refuse `WHERE parent IS NULL LIMIT 1`, which is common and right. A second, numbered recursion bounded by the size of the first takes quadratic time on a cycle.

**Tests.** The last parts of `corpus/sequences.sql`, `DifferentialTest.aSetBesideANullParameterIsRefused` and `anArrayThatMayStartAtZeroOrOneIsRefusedWhereThatShows`, and `encoding-win1252.sql`.

## An independent try

A tester (a model) compared about 45 further recursions and sets with PostgreSQL 18. A recursive term that read its table through a `WITH` query or a set operation gave all later rounds one number, so a correlated `LIMIT 1` took the wrong row. Such a term now looks the round up in a subquery. If the recursion also reads an outer row, it gets `0A000`.

**Left.** Recursions cost what they did in 0.4.0, but for `string_agg` over 10,000 rounds of one row: 2.3 s of CPU for 0.2 s. Two sets in `FROM` of which one reads no row come in the written order, where PostgreSQL's plan may turn them round.

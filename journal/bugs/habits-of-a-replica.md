# What clients expect of a replica was refused

**How it showed.** Scripts that follow other people's reports: floats under `extra_float_digits = 0`, a union of 150 arms, probes of lag, the server's version, `vector(3)` in the catalog, and a bad line in `COPY FROM`.

| subject | fix | the other way |
|---|---|---|
| Floats | The protocol rounds the text of floats, their arrays and geometric values. A cast to text rounds in the plan. | Rounding results in the plan too would have rounded their binary forms, and the rows that the companion reads. |
| Composites | Their fields' types are known only seconds late, so a value is refused only if it holds a number that could be a float and would print otherwise. | Refusing by type would have refused every `vector`. |
| Unions | The parser makes one list of a chain. The analyzer settles types from left to right, and joins the arms that change none as a balanced tree. | Balancing in the parser is shorter and wrong: `1 UNION ALL NULL UNION ALL NULL` would make a text of the two nulls. |
| Lag | The replayed address is the position less its shift. `pg_lsn` compares and subtracts. | The bare position is past every address after a restore, so a writer would not wait. |
| Version | It is the source's, and the catalogs have that version's columns, taken from servers of 15 to 18. | The number alone is not enough: psql and pg_dump then ask for later columns. And pg_dump 18 writes `NOT NULL` only if `pg_constraint` lists it. |
| Modifiers | Capture records the number for all types, and the spelling is taken from the type's stored name. | Only the extension can compute one from the other. |
| `COPY` | Of the companion's context, the entry for `COPY` is passed on. | The rest quotes functions' bodies. |

**Tests.** The case `replica-habits.sql`, `ToolsIT`, `CompanionIT` and the dump in `SourceRolesIT`.

**Left.** A modifier that no mirrored column has is left out of `format_type`. A `NOT NULL` constraint has the name that PostgreSQL would choose, whatever the source calls it.

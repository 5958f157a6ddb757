# pg_dump of the mirror failed, or its dump did not restore

**Found by** a tester (a model) who tried clients and connectors against a real cluster. No release had it.

| how it showed | cause | fix |
|---|---|---|
| A view that groups by a primary key came before the key | The catalog had no rules, and no dependency on the key. | It has both. A view depends on a key if it groups and uses all of the key's columns. |
| A generated `tsvector` ended the dump | It looked like a plain column, so `COPY` named it. | The catalog shows the expression, which capture now keeps for text search too. |
| A view over a materialized view did not restore | Its input is not dumped. | A view that needs what the dump lacks is left out, as the feeds are. |
| A dump just after a rename had a view's old names | Capture prints the view again some seconds later. | Until then the catalog shows no definition, and `pg_dump` fails. |
| `security_barrier` and `security_invoker` were lost | `reloptions` was empty. | It has them. |
| A generated column that calls a function of the source's own, or has a collation, ended the dump | Capture kept only the expressions that the mirror can compute. | The attribute `generations` has the others too. `information_schema.columns` takes `is_generated` from it, which was always `NEVER`. |
| A generated column that reads an excluded one ended the dump | The mirror has neither its values nor its expression. | The catalog leaves it out, like an excluded column. |
| A table without columns ended the dump | A result had to have a column. | That of [`COPY`](copy-had-generated-columns.md) need not. |
| A view of a single partition was left out without a word | Partitions are not mirrored, so no dump can restore it. | `pg_dump` gets a warning for each view and column that is left out, and prints it with `--verbose`. Without that it prints nothing that a server sends. |

**Test.** `GrantsIT.aDumpRestoresTheGrantedTablesAndNothingElse` and `MirroredViewsTest`.

**Cost.** A function that a generated column calls must exist before the restore. After a rename of it, dumps have the old name until the audit next describes the table.

**Tried to break it.** Dumps by pg_dump 15 and 18 of twelve views and of generated columns restored with the source's rows, also just after renames.

`MirroredViewsTest` fails if a query is shown despite a rename.

**Tried again.** Dumps with `COPY`, `--inserts` and `--column-inserts` restored the rows of tables with 17 columns of domains, with generated columns and without columns.
Two faults remained, and `GrantsIT` now has both:

| how it showed | cause | fix |
|---|---|---|
| A view that casts to an enum or domain which no column has did not restore | The mirror knows types only by columns. | `ViewDependencies` finds the casts in the printed query. Such a view is left out with a warning, like one that calls a function of the source's own. |
| `--quote-all-identifiers` got `0A000` | The setting was not followed. `format_type` and the printed definitions ignored it without a word. | `quote_ident` and `format` follow it, and `QuotedNames` quotes the names in printed SQL (`RareFormsIT.allNamesAreQuotedIfTheSessionAsks`). That includes a stored `regclass` or the like. |
| A view or generated column with a collation that no column has did not restore | `pg_collation` had only those of columns. | It also has those that printed queries and expressions name. |

**Open.** A view of one partition is still left out (`GrantsIT.aDumpHasAViewOfOnePartition`). One way was weighed, and no code written for it: to print the parent, filtered by the partition's bounds, in the partition's place.
That restores another view than the source's, and the bounds of a hash partition name its parent's OID, which a restore changes.

**A new tester (a model) tried the code at `94f2e61d`.** Views with libc, ICU, nondeterministic and built-in collations restore once capture has examined them, but ICU `rules` are silently lost. Twelve `reg*` columns agreed under `quote_all_identifiers`, except that 18 prints `json` unquoted and the mirror `"json"`. Tests only gained cases, but `GrantsIT` checks only that the new view restores, not its rows.

# Iceberg readers get a type that computes alike, or another name

**Problem.** A plain `numeric` is stored as text, and the catalog passed that on. Of 3.5, 997.5 and 1050 Spark's `max` was 997.5. `=` missed a padded `char(n)`, and an infinite date read as a day in the year 5,881,580.

**Rule.** A column keeps its name only in a type that computes as the source's does. Otherwise it is `NAME_as_stored`, so the engine itself refuses a query that names it.

| option | why not, or why |
|---|---|
| Refuse to load the table | One `interval` would close all other columns. |
| Rename every such column | Nothing to convert, but every Rails `decimal` would need a cast. |
| `decimal(38,18)`, as Spark's JDBC reader does | Rounds a quotient of 20 digits silently. |
| Write each file again with decimals | The catalog can do that, but needs each file's length at load. So a load would read the whole table, at each position. |
| **Append the converted column to the stored file** | Chosen. The stored bytes stay in front, and new chunks and a new footer follow. A load reads that column alone, and remembers each file. |

The scale is the most that the table's values need, so it can differ between positions, as can the name. Deleted rows count only while all values fit, so that a delete does not make the catalog read a file again, and mending a NaN brings the column back at once.

The converted column has a field id of its own, and the text stays in the file unread. Replacing it in the footer would move a row group's middle, by which Spark gives groups to tasks.

**Which types.** `LikeTypes` lists those that compute alike, after [a list of the others](bugs/iceberg-types-kept-their-names.md) fell short. Text under a linguistic collation is not among them. That renames most text columns of most databases, so `query.iceberg_text_order=bytes` lets an operator accept the engines' order.

**Cost.** Files with a converted column pass through the query node, and have no bounds for it in the manifest. Neither was timed. Storing such numerics as scaled integers would end both.

## An independent try

A tester (a model) read three tables with PyIceberg and Spark, and two feeds, through added, dropped, renamed and retyped columns, deletes, NaN and infinities. The columns had domains, negative scales and defaults, and one table had 700,000 rows.
No answer was wrong, and a dropped column of that table could not be read from its converted files. A forced compaction and an excluded column were not tried.

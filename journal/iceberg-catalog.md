# Iceberg metadata is derived on request and never stored

**Problem.** Outside engines need Iceberg metadata for all tables at one position. The design proposed writing it to the bucket at
a slower pace than versions. Three facts, met while reading the stored state, got in the way: small tables' files are ranges of a
pack, and Iceberg can name only whole files; a large transaction's chunks lack their position; and a per-table grant means nothing
if its holder gets a key to the bucket.

| option | objects written | small tables | grants reach the data | cost |
|---|---|---|---|---|
| Write metadata to the bucket each minute | at least 4 for each changed table (manifests, list, vectors, JSON): 240 a minute for 60 tables, by arithmetic | must be copied out of their packs | no | a second kind of garbage for cleanup; a position up to a minute old |
| Derive in the query node, and serve the files through it (chosen) | none | served as ranges | yes | scan bytes cross a query node |

Only the second was built, so the first row is reasoned and not measured. Iceberg's own writers produce the manifests and Puffin
files, into memory, under names with the random ids taken out, so any node derives the same names for a version. A file that lacks a value which
the schema cannot supply, such as a chunk's position, is written again in memory with every column.

**What failed.** Such values first reached the reader as identity partition values, which cost nothing. But PyIceberg's code fills
those in only for columns that are selected, so a filter on an unselected `_position` could skip a large transaction without a word.

PyIceberg 0.11 also turns a date or timestamp default into a Python object and then compares it with a filter's number: `<` raises a
`TypeError`, and `=` matches nothing. Writing such defaults into the files for everyone would make Spark's first load of a large table
read all of it, after something as common as `ADD created timestamptz DEFAULT now()`. So only a client that calls itself PyIceberg gets them.

**What it leaves.** A large Spark cluster is limited by one query node's network. Pre-signed URLs for whole-object files would lift
that, but S3 clients do not follow redirects to them, so it needs the catalog's remote-signing extension.

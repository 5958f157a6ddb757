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

## Moving a client without mixing positions

**Problem.** The prefix from `/v1/config` fixed a client's version for life. A Spark that kept running read frozen data, even after `REFRESH TABLE`, and then got a 410.
The protocol has no notion of a query: the server sees only loads of single tables, and Spark keeps a loaded table for as long as it is used.

| option | built | outcome |
|---|---|---|
| Every load gives the newest version | no | Two loads of one query can straddle a commit, and a cached table joins a fresh one, silently. |
| A tag for each position, and `VERSION AS OF` | no | Right, but only for SQL that is rewritten to name it. The default would still freeze or mix. |
| Scan planning on the server | no | A scan still does not say which query it belongs to, and its files would belie the snapshot that the client holds. |
| Each client has a version that moves, and planning from an older one is refused (chosen) | yes | Never mixes. A client that caches gets an error that names the table to refresh. |

The refusal works because manifests are served by the catalog, and an engine loads all of a query's tables before it reads any manifest. An empty table has no manifest, so it gets one deleted row.
Only the choice of when to move is a guess. Three simpler guesses failed on paper. Moving at every reload lets two cached tables refuse each other for ever under traffic, so a refused table only catches up.
It also mixes a script that loads and reads one table after another, so a script moves only on coming round to a table again. Moving only after a pause never moves a client that polls.
An engine that plans one table before it loads the next is not protected, so [a client is pinned unless it asks to move](bugs/iceberg-engine-that-scans-while-it-binds.md).

Spark 4.1 without its cache joined three relations for 30 s while the position moved every second: 27 queries, all at one position. Three threads on one catalog ran 102, of which 2 were refused and none mixed.
Expiry first went by whether the version's entry still existed. It outlasts the files, so now its age decides.
PyArrow lost the text of 3 refusals in 40. We blamed short reads of data files, wrongly: it seems to parse on into its buffer's old contents, and with a NUL after the XML it lost none.

A client's version is in one node's memory. Putting it in the store would cost an object for each move, so other nodes refuse the client, and a node that restarts moves it to the newest.
The versions themselves are the query node's own states, which share all that did not change. The catalog used to follow the log with a state of its own.

## Reading from the bucket

S3 clients do not follow redirects, but Iceberg's remote signer may answer with any address. So files keep their names in the catalog, and the signer sends each request to the bucket or back to the query node.
The client's own headers override the signer's, so a range cannot be shifted, and a file in a pack stays with the query node. Vended STS keys were the rival, only reasoned: they need a role to assume, and a policy that lists thousands of objects.

Spark read 1M rows from MinIO with 13 kB passing through the query node, against 28.8 MB without signing. Amazon S3 itself was not tried, and nothing was timed.

We first named the signer's path in the table's settings. Iceberg 1.12 overrides it, so the ticket travels in the file's address, which every release sends.

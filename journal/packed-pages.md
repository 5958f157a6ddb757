# Pages that are scanned as they are stored

## The problem

At 20 billion rows, a tenants' owner spent 42% of its samples in `scan`, 31% in `table` and 2% in the executor, and made 0.7 to 1.8 GB of garbage a second
([the table](where-the-time-goes.md)). A run's pages were small Parquet files. Each had to be decompressed, decoded into arrays and packed again before a query could use it,
so a miss was dear, and the decoded rows were worth keeping current. Runs are ours alone, so they need not be Parquet.

## The choice

A page is bit-packed in blocks of 1,024 rows, and a query unpacks only the blocks and rows that it needs, into buffers that it uses again. `docs/internals/format.md` has the bytes.

A million rows like Kestrel's line items, with twelve columns, of which five are read: the key, a category, an amount, `_file` and `_row`. Each figure is the best of 25 passes on one thread,
from memory and with checksums, on a machine that was busy with other work (a load of 60 to 80 on 32 cores).

| rows in a page | Parquet: bytes a row | ns | bytes of garbage | packed: bytes a row | ns | garbage |
|---|---|---|---|---|---|---|
| 500 | 18.4 | 80 | 87 | 12.9 | 12.1 | 0 |
| 8,192 | 14.5 | 34 | 43 | 12.5 | 10.0 | 0 |
| 65,536 | 14.2 | 42 | 74 | 12.5 | 10.3 | 0 |

The packed runs also have 265 kB of dictionaries, once. The gain is largest for the small pages that most tenants have, since a Parquet page repeats its dictionaries and its headers.

### Unpacking

The times above are the first version's. These are ns a value for pages of 8,192 rows, in two runs of each, in turn.

| column | first version | now | what changed |
|---|---|---|---|
| A key, in stretches of 22 | 1.66, 1.77 | 0.93, 0.82 | A loop for each stretch mispredicts its end. Now the steps are scattered and summed, with no branch. |
| `_row`, rising in such stretches | 1.70, 1.74 | 0.95, 0.84 | The same. |
| `_file`, in stretches of 220 | 0.47, 0.50 | 0.78, 0.71 | The same, which loses here. One way was kept for both. |
| An amount of 20 bits | 1.52, 1.59 | 1.26, 1.15 | Two fields for each load. |
| A code of 6 bits, translated | 1.28, 1.70 | 1.55, 1.51 | Four for each load, where it was eight in an inner loop. No difference shows. |

Copying and checking the five chunks takes 0.4 ns a row in all. The limit for a flat field is about 0.2 ns with AVX2, by counting instructions, so plain loops are five times off.
The fields lie end to end, which the Vector API can unpack with no change of the format. That has not been tried.

## What was decided, and what lost

| question | chosen | not chosen |
|---|---|---|
| The order of bits | End to end, so that one load gives any row. | Interleaved lanes, which the compiler vectorises by itself. They need thousands of rows, and most pages have hundreds. |
| A child's repeated key | Stretches, as one kind of block of any column. `_file`, `_row` and line numbers get them too. | The prototype's list of parents for each page. It took 13.2 bytes a row on its own data, and knew the schema. |
| Reading a large tenant by column | Large pages, whose chunks the directory lists. | Bands of small pages, which were a second layout. |
| Whose dictionary | Each writer's, shared by its parts. A node translates it once into one table for the column, so a query groups on the same codes in all runs and in the tail. | One for each page: 15.4 to 17.3 bytes a row in the prototype. The union of a merge's inputs, which needs no translation, would keep deleted values for ever and so defeat purging. |
| Which columns get one | Decided for each page: at most three in four of its stretches may bring a new string. | Deciding from a first sample. A thousand rows cannot tell 20,000 even values from unique ones, and 16,000 leave that many tracking codes in every small run's dictionary. |
| Other strings | A shared prefix, and letters of the block's own alphabet: about 6 bytes for a tracking code of 14. Zstandard only for long ones, if it saves a third. | FSST, which took 1.8 bytes more in the prototype. |
| Where the bytes are read to | Arrays. | Memory segments. They would spare the JDK's copy after a read, which is part of that 0.4 ns, but they are slow under the quick compiler, and Zstandard and the vectors take arrays. |
| A column that a page lacks, or has under a narrower type | It is converted as before, and packed again in memory. | A second set of loops. Pages outlive few changes of a schema. |
| Format 4's pages | The same: each is packed as it is read, until apply has built its run again. | Ignoring them, which would have every tenant scan during an upgrade. |

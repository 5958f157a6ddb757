# Our own Parquet page codecs

## The problem

Every row is encoded by capture, again by compaction, and decoded by apply and each query node. The design's prototype wrote 2M rows/s a core
and 17 bytes a row with parquet-java's column writers (a prototype figure, on other data), which take one value a call. Stored bytes count
three times, because the store keeps three copies. Queries need single column chunks decoded into plain arrays with their dictionaries kept,
which neither parquet-java nor DuckDB offers. The aim was under 20 bytes and 0.5 µs a row.

## What was measured

One million sorted order lines with the 11 columns of `CaptureBenchmark` (three of text, about 100 bytes a row), from memory, on one thread, best of eight.
The machine was a shared 32-core AMD EPYC. Each variant changed one constant or condition in our writer. Differences under about 15% in time are noise.

| writer | write, ns a row | bytes a row | read, ns a row |
|---|---|---|---|
| **Ours: delta or dictionary, Zstandard level 1, 16,384 rows a group** | **197** | **13.0** | **39** |
| without Zstandard | 148 | 19.6 | 26 |
| without dictionaries | 241 | 14.4 | 60 |
| plain integers in place of delta | 227 | 14.0 | 44 |
| 4,096 rows a group | 203 | 13.8 | 34 |
| 131,072 rows a group | 171 | 12.5 | 27 |
| DuckDB 1.5.6 `COPY`, Zstandard level 1, 16,384 rows a group, version 1 encodings | 348 | 13.5 | |
| the same with version 2 encodings | 297 | 12.7 | |

DuckDB's times include writing to the page cache, and leave out getting the rows into it. We did not run parquet-java on this data.

## The choice

Ours takes two thirds of DuckDB's best time for 2% more bytes. That is a smaller lead than we expected, and speed alone would not justify the code.
The reader's interface does, and so does having no native engine inside the source's process.

- Zstandard costs 50 ns a row and saves a third of the bytes. A chunk that shrinks by under 6% is stored as it is.
- Dictionaries save time as well as bytes, since less is left to compress. Building one stops when 900 of the first 1,024 values differ.
- Groups of 16,384 rows cost 4% more bytes than groups of 131,072, and a lookup by key decodes an eighth as much.

## One copy of each value

A merge sliced, joined, reordered, split and joined its blocks again before the writer hashed their strings. Capture built whole columns and then a sorted copy.
Now the writer has a buffer for each column, which builds its dictionary as values arrive. A merge sorts only keys, and hands over which row of which block comes next.
Capture reads only the keys before it sorts, and then decodes each row straight into the buffers. A column of numbers is encoded both ways only when the last winner does an eighth worse, or after 16 groups.

Five batches of 230,000 rows shaped like Kestrel's line items, on one thread of the shared machine, best of nine. Each cell has `5293832` and then `87246bc`.

| rows | capture, ns a row | merge, ns a row | bytes allocated a row, both | bytes a row, merged |
|---|---|---|---|---|
| Ascending keys, 65% inserts | 346, 250 | 276, 193 | 2,061, 1,052 | 14.287, 14.295 |
| UUID keys | 442, 285 | 346, 231 | 2,378, 1,210 | 15.190, 15.190 |
| 90% updates | 373, 263 | 333, 227 | 2,245, 1,185 | 14.410, 14.407 |
| UUID keys, one row to a commit | 533, 445 | 407, 389 | 2,754, 1,602 | 35.600, 35.607 |

We expected more from the copies. Removing them (`192b471`) left the files the same to the byte and gained only a tenth, and made capture slower on the last case, by a quarter to a half:
it waited for one cache miss after another. It now gathers 512 rows' places in short loops first. What remains is spread thin, with hashing strings the largest part at a fifth.

## An index beside the footer

The standard footer has no checksum, so a flipped bit in its bounds would skip rows without a sign. It cannot bound a composite key. Its bounds on doubles must be
left out beside NaN, because engines that sort NaN last would prune it. So each file also has a small index of its own, and our reader never parses the footer.
The price is a second copy of the bounds, which shows only in tiny segments.

## Other readers

The worry was that Iceberg's vectorised reader, which long took only plain and dictionary pages, would refuse the delta encodings. Iceberg 1.12 on Spark 4.1.4 takes them.
Seventeen files of 1 to 33,000 rows with every type, edge values and shares of NULL from none to all came back equal, value by value, through its vectorised and row readers,
and through pyarrow 25 with page checksums on. That was run once. The same check against DuckDB is a test. Older releases of Iceberg were not tried; they may need
`read.parquet.vectorization.enabled=false`.

## Keys

Keys of fixed width are columns of signed words, and an integer column serves as its own word with no copy. Only keys with text or binary columns are encoded to bytes.
One galloping intersection serves both. Against a million two-column keys it took 63 ns a probe for 100,000 probes, and 663 ns for 1,000, which is 0.7 ms in all.

# Lighter first builds

**Problem.** At 20 billion rows the first indexes took 14.5 minutes on twelve nodes that were 54% idle, and the aim is 4. They waited for [a store that took 700 MB/s](portal-at-full-size.md#before-the-traffic).
The query nodes' disks hold 160 GB of the 295.

They now take [8.4 minutes](#at-the-full-size). All other figures here are single runs on three cores of a shared machine.

## Where the bytes were

Bits a row in the runs of `kestrel:80M:7`. The entropy is reasoned from the generator.

| line items | before | now | entropy | |
|---|---|---|---|---|
| `sku` | 16 | 16.1 | about 9.5 | Two widths in a block would save about 4, but picking a row would then need a count. |
| `description`, `unit_price` | 16 each | **0** | 0 | They follow `sku`. |
| `category` | 6 | 6.1 | 0 | It does too, but the most common grouping would read 16 bits for 6. |
| `amount` | 20 | 20.1 | about 1 | It is nearly quantity times price. It is also the column most read, and would take three reads and a lookup. |
| `quantity`, `weight_kg` | 21 | 21.2 | 20 | |
| Key and time | 4 | 3.8 | | |
| `_file`, `_row`, label, directory | 2 | 2.0 | | Masks need the first two. |
| Links | 3 | 3.3 | | |
| **Bytes** | **13.1** | **9.1** | | |

Shipments stay at 28.3 bytes and invoices at 31.6. `_row` is 2.4 of those, and each time 4.5. A due date as its distance from the date of issue would save 4.5 bytes of an invoice, but under 2% of all indexes.
Distances do nothing for `updated_at`, since every block has a few rows that changed days later. Neither was built.
The templates name all of the line items' wide columns, and one that an index lacks costs a whole new build. So none was left out.

## Lookups

A run keeps a table from one column's codes to another's values. The first batch of 32,768 rows chooses the pairs. Every page is then tested, and one with a row that disagrees stores the column as before.
So a price that changes costs only the saving. The test is 3% of a build's samples.

| reading all rows from memory | ns a row |
|---|---|
| A stored code or number | 0.66 |
| A looked-up one | 1.06 |

A small tenant's query meets each run's table cold, which was not measured. Tables are limited to 32 bits an entry, to halve that.

## The store

Eight nodes with TLS that each saw one core took objects of 32 MB. They used about 65 ns of CPU for each byte in the first 20 s, and 33 in the next.

| share of one node's samples in the second spell | % |
|---|---|
| The compiler | 45 |
| Writing files | 18 |
| Jetty; sockets | 7; 6 |
| TLS | 7 |
| MD5 | 5 |
| Reading files, and checking copies | 3 |

**We had guessed TLS and hashes.** Without the compiler, 112 such cores could take about 6 GB/s, so the rest of the full size's cost must lie in its network's tunnels and stolen time. That leaves the number of crossings.
A node that received an object sent three copies, and kept none: seven crossings of the store's links, and four writes to disk. It now draws ids until one belongs on itself, which makes five and three.
That is counted and not timed. Only the mirror's client, which spreads its uploads, gets this, and only from 4 MB.

## Keeping the nodes busy

| change | why |
|---|---|
| Two uploads for each thread, and 16 for a node | Large tenants' parts fill together, and a thread stopped reading at its second. |
| A standby reads its next share while it uploads the last | About half of a share leaves after all is read. Both shares stay within the memory for one, so at the full size line items overlap only in finding parents, and the smaller tables wholly. |
| A share that is under 30 s old makes way for a table a quarter of its table's size | Whichever index was asked for first took all nodes for minutes. |

A committer and a standby with the limits of 640 MB of heap built all three indexes, asked for at once. The store had S3's median delays, and took 3 MB/s of each upload.

| covered after, s | both small tables | line items | CPU, s |
|---|---|---|---|
| Before | 22 | 99 | 64 |
| With lookups and these three, which were not timed apart | 22 | **65** | 61 |

A build takes 520 ns of CPU for a line item here, in a flat profile: copying columns is a quarter. The last run at full size used 1,500 ns of its machines for each row, which alone is 5 minutes of 96 cores. So we expected 6 to 7 minutes, and not 4.

## At the full size

One run of `kestrel:20B:7`, with all of these changes. Times are from the start of the training, to within 22 s.

| | covered after, s | GB | runs |
|---|---|---|---|
| Shipments | 110 | 22 | 13 |
| Invoices | 132 | 24 | 13 |
| Tracking codes, asked for at about 260 s | 460 | **26**, from 14 | 1, once merged |
| Line items | **503**, from 863 | **162**, from 235 | 39, and soon 22 |

**What stands in the way of 4 minutes.** The first runs came only after about 80 s. Line items took two waves of about 150 s, in which the nodes ended over a minute apart. The last tenth took another 64 s, and the last 5% was one share.
In two nodes' profiles, merging took 32% of the samples, packing 17%, reading 15%, the collector 6% and the store's client 5%. Copying columns is a quarter, across those.
Why the index of tracking codes grew was not looked into. At 33 bytes a row it seems to hold all columns.

## Runs under traffic

This is arithmetic. The peak adds 50 MB of line items' runs every 10 s, and a run rests once it has a 32nd of the table, after about 100 rounds.

| merging | small runs, on average | times that a byte is written | MB/s for all query nodes to fetch |
|---|---|---|---|
| None | 50 | 1 | 5 |
| **By doubling, as before** | 3.3 | 4.3 | 22 |
| Four at a time | 5 | 3.5 | 18 |

Either is small beside the first build's 22 to 24 runs and the nodes' 900 MB/s, so nothing changed. Twelve runs would need shares of 21 GB, which would just overflow a heap of 16, and the rests would be runs again.
Merging the first build's runs in pairs would have every node fetch everything twice. They rest for a day.

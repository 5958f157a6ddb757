# A billion rows

**Question.** Does anything in the mirror grow with the size of the tables? [Performance](figures-of-0.2.0.md#a-billion-rows) has the runs.
Nothing showed in the dashboards. Their p99 was 91 and 101 ms, against 90 and 104 ms on like machines with 20M and 10M starting rows. Query nodes restarted at 800M rows served 2 s after their JVMs were up.
One cost does grow. When updates first spread over all history, the first apply round took about 30 s, and apply needed 90 s to be back at its 10 s interval, probably while it read every file's keys.
With random keys, apply's process held 8.7 GB at 400M rows.

The source and the store ran `0eb79ba`. Apply and query nodes were restarted during the load with `2928c5a`, and with `tables.retention` raised to 10 minutes so that `verify` could finish.
The run with random keys was on `f874219`'s row storage and 0.1.0's mirror. It stopped at 400M rows because the source loaded only 400,000 a second.

## The source was the obstacle

The store spreads its bytes, but the built-in source keeps every row on one machine. Ours had 24 GB of free disk and 32 GB of memory. We joined a 20 GB file on
the disk and a 23 GB file in memory into one btrfs volume for the rows, and left the Raft log on the disk. So the source's reads were in part as fast as memory, and its rows
would not have survived a power cut. The mirror's nodes had ordinary disks.

Bytes a row, and CPU to write one, for 1.4M of Kestrel's rows (118 bytes raw) in one RocksDB file with its filter:

| compression | block | bytes | µs |
|---|---|---|---|
| LZ4, the default | 8 KB | 47.1 | 0.37 |
| LZ4 with a 64 KB dictionary | 8 KB | 42.4 | 0.56 |
| zstd 3 | 8 KB | 35.7 | 0.59 |
| zstd 3 | 32 KB | 30.2 | 0.69 |
| zstd 3 with a 256 KB dictionary | 16 KB | 27.9 | 0.83 |

The last is `source.storage = dense`. It also drops the bottom level's bloom filters, which for a billion rows would be larger than the cache, and so settles at 25 bytes a row.
It is not the default, because the peak on one machine is short of processor time and not of disk.

**Compaction ran away three times.** Rows arrive at the end of each table, so every level-0 file spans nearly all keys. Compacting level 0 then rewrites the whole next level, and locks it
meanwhile. By the time it ends, level 0 has its eight files again and comes first. So that level never drains, and each round takes longer than the last.

| attempt | what happened at 1.2M rows/s |
|---|---|
| zstd on the bottom level only | At 330M rows the source took 58 bytes a row, and one compaction 81 s. |
| zstd on all levels but the first, and four subcompactions (`f874219`) | We expected files to move down without being rewritten. They did not. At 840M rows one compaction filled the disk, RocksDB cancelled the next ones for lack of room, and writes stopped at 930M. |
| The same, with writes slowed at 24 files and stopped at 40 (`eb92161`) | We expected a small level 0 to let the next level win. By 270M rows writes stood still for most of each minute. |
| Level 0 triggered by size and not by count, and LZ4 on the two top levels (`0eb79ba`) | The levels take turns, and the load finished. |

It still needs room. At full speed the source ran over 10 GB behind, and once a compaction of two minutes kept 14 GB of replaced files from being deleted. We slowed the second half of the
load to about 600,000 rows/s, where the volume held about 5 GB more than the rows. The default storage still triggers by count, and was not tried at this size.

The second attempt went on with a network disk added to the volume. Its random reads held the source to 5,065 of 6,000 commits/s, so it does not count, though its dashboards had a p99 of 81 ms.

## `verify` grows with the data

It reads every row on both sides, and has to finish reading the mirror within `tables.retention`. In that second attempt it did not, with a retention of two minutes. It was using 1.5 of
8 cores, since each thread waited for the store, and now has up to 32 threads. At a billion rows the mirror's side then took 90 s, where it had taken over 200. The whole took 305 s before the change and was not timed to its end after it:
the source's side runs on a quarter of its cores, and is now the slower. At that pace a mirror of more than about 10 billion rows needs a longer retention than the default, or a larger machine.

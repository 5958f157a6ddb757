# Paging the feed's metadata

**The problem.** Every apply and query node holds the version log's state. At 2 TB with a week of feed, `MetadataBenchmark 60 40000 360000` [measured](version-log.md#figures) 321 MB of heap and a checkpoint
of 174 MB. Nine tenths of that were the bounds of feed files, which few queries read. The target is 100 MB.

The hard part is cleanup. One object may hold files of several tables, and a target file may be a feed's segment too. Each reader counts every object's uses as it folds an entry, with no request, and the entry that drops the last use condemns it.

| option | verdict |
|---|---|
| Page the steps, and keep counting their objects | Only reasoned: about 185 bytes for each of 360,000 objects leaves too little for the target files. |
| A page alone lists the objects that only it uses | Only reasoned. Folding an expiry and sweeping for orphans would have to read pages, each a new race with cleanup. |
| Leave an expired page's objects to the orphan sweep | Only reasoned. That sweep may not touch capture's current epoch. |
| **The state keeps each page's keys, compressed and hashed** | Built, at about 16 bytes an object. An object whose count falls to zero is looked for in the pages. Folding stays pure, and a page is one more counted object. |

| state | heap | checkpoint |
|---|---|---|
| No pages | 321 MB | 174 MB |
| Pages of 512 steps, with up to 768 left in the state | 72 MB | 37 MB |
| **Pages of 256, with up to 320 left** | 50 MB | 24 MB |

One run each, with 60 tables. We had expected the target files to be all that was left, but the unpaged steps of 57 small tables were a third of the second row.

## What it costs

- The orphan sweep searches 1,400 pages for each key: a page of 1,000 keys took about 60 ms on a machine whose load was 60. It does so outside the committer's turn.
- A reader that replayed the move of a whole week took 30 s, since it searched all pages for each object that had just entered one. Without that search it takes 9 to 10 s at that load, until the next checkpoint.
- A query skips pages only by `_position` and `_commit_time`, or by a top-N on one of them. Any other reads all pages, and while it runs holds as much as every node used to. So does the Iceberg catalog when it lists a feed.
- A step may outlive `changes.retention` by a further sixteenth.
- The target files' metadata, about 35 MB at 2 TB, still grows with the data.

`SnapshotModelTest` reads through random pages. The simulation draws pages of 2 and 6 steps, and `RacesTest` stalls the committer between a page and its entry.

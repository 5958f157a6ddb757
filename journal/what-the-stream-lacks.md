# What the stream does not say

The rules by which capture fills three gaps in PostgreSQL's logical stream.

## Open transactions

PostgreSQL streams a large transaction in blocks before it commits. Those rows go only to their own chunks or to a spool on disk, and never into the index of rows or the recent values.
Ahead of each block and of the commit, the source is asked which subtransactions have aborted, since the stream does not always say. Their rows are dropped: `Savepoints` goes back to the end of a chunk, and takes the messages since then again from disk.
At the commit, `StreamDoubts` decides whether the rest can be used. They can if all of this holds:

- No notice or truncation that was streamed has been rolled back, and the catalog shows no trace of DDL that the transaction may have undone.
- No block but the last ended before a notice about a table that had already been committed. Such a block may have been cut short.
- Each table whose rows went into chunks is still live and as described but for other partitions, needs none of its rows on capture's disk, and has no other changes waiting for this commit.

Otherwise `SlotReader.readAgain` drops the queue, and brings the log again from the commit before, with that transaction whole. Copies and held tables keep their work. Only a wrong forecast of the transaction's own DDL takes a resume.

## DDL that fires no trigger

Each commit waits for `UnseenDdl` to look at the source's catalog, once the commit is visible there. Reading every definition each time would be slow. So `Tripwires` keeps 31 prepared statements, which together name all relations. PostgreSQL discards a statement's plan at any DDL on a relation that it names, and only that statement's relations are then read. A new relation is added when capture hears of its creation.

That catalog is ahead of the stream, and later DDL may have overwritten the trace. So each statement that changes a table's name, columns or key keeps the table as it found it, in `findings`. Capture compares the first of those with its own description (`FoundTable`).

## Values that an update leaves out

`SourceValues` reads the rows of the queued updates from the source, which is ahead of the stream. `Continuity` then reads ahead in the queue. It accepts a value only if no change wrote it between the update and the row that was read. So the update becomes a whole one before it reaches the mirror, a copy or a held table. `OmittedValues` notes recent rows for the others. `ReplacedValues` reads an unnoted row at a snapshot that trails the stream, and failing that the mirror has it.

# Holds and first copies are gaps, and a partition's gap begins at its attachment

**The problem.** Three faults were open because the error would also stop readers who lose nothing: [rows that come and go in a first copy](first-copy-folds-changes-in-silence.md), [a held table's late entries](held-changes-reach-the-feed-late.md) and [nulls of 0.4.0](feed-keeps-nulls-of-0.4.0.md). No narrower error exists, so the choice is between silence and a needless error. We now choose the error.

| case | now | cost |
|---|---|---|
| A change that a new table's first copy folds, or rows from before it could join | An ordinary gap, for readers from 0, by time and through Iceberg | Such a reader must begin with the table. |
| A hold | A gap from its start to its end. A read without a bound still gets the entries. | Each reader of that feed reads the table again after each hold, as after the drop of a large partition. |
| A null in a column that 0.4.0 retyped | `22000`, if the entry is from before format 5. Each feed keeps that position. | True nulls there get it too, until they expire. |

A gap would not do for the nulls, since a read without a bound passes gaps. The tables of the first copy of all get no gap: the mirror's history begins with their copies, and every busy table would otherwise begin with one, which would also lift its `oldest_position` past the copy's rows. So a reader with a position from during that copy is still not told. Publishing held entries under their own positions would be the right answer. It needs files whose positions lie before their batch, and was not built.

**A partition's copy.** Its gap began where the table had last been closed, since an attachment closes nothing. `Handovers` now notes the attachment. It also follows closings in order, where a second one in the same span had made the first gap begin at 0.

**Tests.** `FeedTest.theGapOfAPartitionsCopyBeginsAtItsAttachment`, `aReaderGoesOnThroughAPartitionsCopyThatMeetsNoUpdateOfItsRows` and `aReaderFromZeroGetsARowThatCameAndWentBeforeTheFirstCopyOrAnError`, `HeldTableTest.aHoldIsAGapSinceItsEntriesComeAfterTheirCommits`, and `ExactnessTest`. No stored file of 0.4.0 with such nulls is tested.

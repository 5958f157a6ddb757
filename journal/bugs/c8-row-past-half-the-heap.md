# C8: a row past half of capture's heap ended it at every start

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** One row of 270 MB ended a capture of 256 MB, even with its large column excluded.

**Cause.** As in [A5](a5-large-message-ends-capture.md). Rows past an eighth of the heap were already replaced by a stub, but only after they had been received.

**Fix.** `Intake` makes that stub from the message's first bytes. The table is copied again, and a copy has PostgreSQL measure rows first. So the table goes on if the large column is excluded, and otherwise
fails its reads until the value is shortened. Other tables are not affected.

**Test.** `HardLogTest.whatIsTooLargeStaysAtTheSocket`, which failed without the fix. The outside check `row-past-half-the-heap` failed before it, and passes.

**Cost.** Each such change starts its table's feed anew, even if only an excluded column is large.

**Tried to break it.** In a `WIN1252` database, a capture of 256 MB met excluded values that grow to 75 and 27 MB in UTF-8. It copied that table again, and the rows were right. The outside check holds.

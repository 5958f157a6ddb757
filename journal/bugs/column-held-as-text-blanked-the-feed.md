# A column that was once held as text lost its feed's older values

**Found by** a tester (a model) who read the fixes for widenings and for columns that are held as text.

**How it showed.** A column got NaN or a year past 294247, and later another type. After a further `date` to `timestamp`, `real` to `double precision` or `text` to `varchar(40)`, the feed's older entries showed null in it. So they did when such a timestamp gained or lost its zone. And a `timestamptz` beyond the range gave `0A000` in place of `22008`.

**Cause.** The column stayed text under every later type, and the rules for those widenings go by how the mirror holds it. The check of doubtful input did not know a time that ends in `+00`.

**Fix.** A column stops being text when it stops being a `numeric` or a timestamp. A timestamp that stays text is shifted as text. The check knows the form in which a late `timestamptz` is stored.

**Test.** `RareFormsIT.theFeedOfAColumnThatWasHeldAsTextOutlastsWidenings` and `aColumnThatIsHeldAsTextKeepsItsType`. Both failed without the fix.

**Cost.** A column that returns to `numeric(p,s)` or a timestamp, and gets such a value again, has its table copied once more. One that took its other type before this fix stays text. An old entry's timestamp beyond the range is not shifted, and still gives `22008`.

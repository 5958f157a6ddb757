# A feed could not be ordered by a label's old name

**Found by** a tester (a model) who tried clients and connectors against a real cluster.

**How it showed.** After `ALTER TYPE … RENAME VALUE`, `ORDER BY`, `max` and `<` on that column of the feed got `55000`, until the older entries expired.

**Cause.** An entry keeps the name that the label had, and the order knew only the present names.

**Fix.** Capture lists each former name in the column's attributes, with the present one. A former name sorts just ahead of its successor, so the order agrees with `=`, which compares names.

**Test.** `RareFormsIT.aFeedCanBeOrderedByARenamedLabel` was the known bug's test.

**Cost.** One attribute for each rename, until the table is copied again. Earlier versions ignore it.

**Left.** A name that another label has taken sorts as that label.

**Renames under earlier releases need nothing.** They were listed as a known issue, from a scripted mirror. But 0.2.0 and 0.3.0 copy the table again after a rename, and its feed starts anew.
Under each, a label was renamed in an enum, an array of it and a domain over it, beside an open writer, and in a transaction that had written it. No feed held the old name, and all could be ordered, before and after the upgrade.
`ResultsTest.aLabelOfUnknownPlaceIsNotGivenOne` has that scripted mirror, and now demands the `55000`.

**Tried to break it.** The order held on a real cluster for an enum, an array of it and a domain over it: after two renames in one transaction, a column's rename, a rewrite and a `TRUNCATE`. A literal with an old name gets `22P02`, as at the source.

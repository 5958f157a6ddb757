# Two codes of one character compared as equal

**Cause.** Both become one text in UTF-8. PostgreSQL 15 has 23 such characters in `EUC_JP`, and 5,865 in `EUC_TW`, where all of the first plane has a second code.

**Options.** The first plan was to refuse queries that compare these characters. The count ended it: that is nearly all Chinese text, and `㈱` is in many Japanese names. Only capture sees which code a row has.

**Fix.** The code that UTF-8 does not convert back to counts as text that cannot be converted, in copies and in the log. Its table is closed until the value is corrected. A client that speaks UTF-8 never writes such a code.

**Test.** `EncodingsTest`.

**Left.** As with other such text, one in the log has everything copied again. One that an earlier release has stored stays until the audit next compares all of its table. That comparison at first failed for ever on such text, and now counts it as a difference.

**Closed later.** The first commit after the upgrade closes each table with text until it has been compared in full (`StoredTwins`). That costs these databases an outage as long as one reading of the table. Leaving the tables open meanwhile would only have shortened the week.
The test that was expected to fail now also removes the new mark from the stored catalog, as 0.5.1 lacks it, and checks that a sound table opens again without a copy.

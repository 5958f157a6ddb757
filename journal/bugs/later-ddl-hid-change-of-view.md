# Later DDL on a view hid that it had been replaced unseen

**Found by** a model that looked for further forms of [hidden DDL](../hidden-ddl.md).

**How it showed.** While capture was behind, a view was replaced or renamed under `event_triggers = off`, and then replaced, renamed or dropped as usual. Its first query was served in between.

**Cause.** Views were judged by the present catalog alone, and any notice vouched for all queries that its transaction wrote.

**Fix.** Each statement keeps the view as it found it, and the first that is on its way is judged in place of the catalog. A notice vouches only for the version of the query that it tells of.

**Test.** `HiddenDdlTest.laterDdlOnAViewDoesNotHideThatItWasChanged` and `aNoticeVouchesOnlyForTheQueryThatItTellsOf`, which fail without the fix.

**Cost.** A row in an unlogged table for each statement on a view.

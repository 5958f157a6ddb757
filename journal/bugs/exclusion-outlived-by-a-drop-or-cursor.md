# A cursor or a later drop undid an exclusion

**Found by** an independent tester (a model), on exclusions.

**How it showed.** An open cursor went on giving a column that had been excluded. And what a rename had brought under an exclusion could be read with `tidewater.as_of` again once the source dropped it.

**Cause.** Only a statement's start asked what is mirrored now. And only a new choice left a mark, while a migration's exclusion showed just as long as its object lasted.

**Fix.** Open results ask at each look at the users. Capture counts each time that a table or column leaves the mirror while anything is excluded, and that mark acts as a new choice does.

**Test.** `AsOfIT.whatHasSinceBeenExcludedStaysClosed`.

**Cost.** Positions before such a migration also refuse what was merely dropped.

# A second capture node with older settings lifted an exclusion

**Found by** a tester (a model) of the operator's tools, who read the code.

**How it showed.** One capture node was restarted with a new exclusion, and served. When it stopped, the other took over with the settings that it had started with, and published the column again.

**Cause.** Each resume recorded the node's own settings in the database, however old they were.

**Fix.** The mirror records the choice of tables and columns. A node notes that record when it first reads the store, and refuses to lead if it has since changed to anything but its own settings (`StaleSettings`).

**Test.** `LastingExclusionsTest.aNodeThatStoodByWithOlderSettingsDoesNotLiftAnExclusion`.

**Cost.** Such a node does not take over until it is restarted, and says so only once it is needed. Each start reads capture's catalog once more.

A node that is started with an old file, or first reaches the store after the change, was [another bug](old-file-lifts-an-exclusion.md).

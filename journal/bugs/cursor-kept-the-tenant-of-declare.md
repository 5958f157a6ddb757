# A cursor kept the tenant of its `DECLARE`

**Found by** an independent tester (a model), who compared sessions with PostgreSQL.

**How it showed.** After `DECLARE`, `SET app.tenant` and `FETCH`, the rows were the first tenant's. PostgreSQL gives the second's.

**Cause.** Rows are computed ahead, and nothing remembered which settings they came from.

**Fix.** `SettingsRead` notes them. If one has changed by the first fetch, or by the commit of a held cursor, `OpenQuery` computes the rows again at the same position. A later change gets `0A000`, since PostgreSQL's answer then depends on its plan. So does one in the companion, whose temporary tables may have changed.

**Test.** Dialogues under "An open result and the settings that it reads" in `SessionsIT`, which failed before.

**A failed try.** At first each result kept all of the session's settings to compare with. An independent tester (a model) ended a node by setting 4 MB before each of 183 portals. Now it keeps only those that it read, and of a long one a digest. `SettingsReadTest` shows that.

# Portals read too late, wrote too early, and reported another position

**Found by** an independent tester (a model), who compared sessions with PostgreSQL.

**How it showed.** A bound portal showed later deletes and commits. Describing one ran its `DELETE`. After another query, its rows came under that query's position.

**Cause.** A portal started at its first Describe or Execute, and only `FETCH` announced a position again.

**Fix.** A query starts when it is bound, anything else when it is executed, and Describe starts nothing. Every request for rows goes through `Result.Rows.resume`, which announces the position.

**Test.** Dialogues under "Prepared statements and portals" in `SessionsIT`, which failed before. So did `rowsOfAResumedPortalComeUnderTheirOwnPosition`.

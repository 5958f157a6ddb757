# `EXECUTE` ran with other values than it was given

**Found by** an independent tester (a model), who compared sessions with PostgreSQL.

**How it showed.** Under `DateStyle = SQL, DMY` day and month swapped. Intervals and floats changed under their styles too.

**Cause.** A computed argument was printed in the session's style, and read in the usual one.

**Fix.** `ExecuteArguments` has the session cast it, and passes on its binary form.

**Test.** Dialogues under "Arguments" in `SessionsIT`, which failed before.

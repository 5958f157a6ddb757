# JDBC's calls of functions failed or shifted their arguments

**Found by** an independent tester (a model), who compared sessions with PostgreSQL.

**How it showed.** `{? = call f(?)}` got `42883`, or a wrong answer if `f` had a further argument with a default.

**Cause.** The driver sends a parameter of type `void` for the result, which PostgreSQL leaves out of the call.

**Fix.** `VoidArguments` does so before any route sees the statement, and refuses such a parameter elsewhere.

**Test.** Dialogues under "Arguments" in `SessionsIT`, which failed before.

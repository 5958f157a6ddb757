# `COPY` dropped its `ENCODING`

**Found by** an independent tester (a model), who compared sessions with PostgreSQL.

**How it showed.** From a client in `WIN1252`, an export with `ENCODING 'UTF8'` was not UTF-8.

**Cause.** The option was checked and then forgotten.

**Fix.** It is heeded, for every encoding that a client may have. Options of the other direction are refused.

**Test.** Dialogues under "COPY" in `SessionsIT`, which failed before.

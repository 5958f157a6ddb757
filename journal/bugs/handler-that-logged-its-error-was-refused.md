# A policy's helper was refused if its handler logged `SQLERRM`

**Found by** an independent tester (a model), who compared plain functions with 0.5.0.

**How it showed.** `EXCEPTION WHEN OTHERS THEN RAISE WARNING '%', SQLERRM` closed the table with `0A000`.

**Cause.** The arguments of a `RAISE` are computed, since they can fail, and a handler's own variables were unknown there.

**Fix.** In a handler, a bare `SQLERRM` or `SQLSTATE` is not computed. It cannot fail, and the message does not show it.

**Test.** `PolicyHelpersIT.aPlainHelperIsNotRefused`, case `logging_handler`.

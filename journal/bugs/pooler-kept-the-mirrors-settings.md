# A pooler passed the mirror's settings on to the application

**Found by** a tester (a model) who tried other products' bug reports.

**How it showed.** After `postgres check` through PgBouncer in transaction mode, the application ran with `search_path = pg_catalog`, `synchronous_commit = local` and no time-out.

**Cause.** Each connection began with its `SET`s. A pooler was known only by its refusal of replication, which came later, and which PgBouncer 1.23 no longer gives.

**Fix.** `SourceUrl.open` is the only way to connect, for `bench` and `chaos` too. Its one statement compares `pg_backend_pid()` with the number in the greeting, which a pooler must make up. The driver's own `SET application_name` moves into the startup packet.

| option | why not |
|---|---|
| All settings in the startup packet's `options` | A pooler can be told to ignore them, and the mirror would then read values in the wrong form. Its advisory locks would still leak. |
| Two connections that must differ, or one that must stay the same | An idle pool passes either by chance. |
| Allow session mode | A client cannot ask for the mode without sending something, and the pooler need not reset the session. |

**Cost.** One round trip for each connection. A proxy that does not pool, but makes up its own cancel keys, is refused too. A pooler that forwards the backend's own key, as Pgpool-II does, passes; it keeps a backend for a whole session. Neither was tried.

**Test.** `PoolerTest`, with PgBouncer 1.18 in its three modes.

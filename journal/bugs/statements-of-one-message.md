# A message of several statements ran more than in PostgreSQL, and pools could not reset

**Found by** testers (models) who tried to break the fix of [W23](w23-sessions.md).

| how it showed | cause | fix |
|---|---|---|
| `DISCARD ALL` ran among other statements | Only `BEGIN` counted as a block. | It gets `25001`. |
| `SET; COMMIT` took effect before a misspelt `INSERT` | A write is refused at its first word, so its syntax is never checked. | A refused statement stops its whole message if something before it would outlast the error. |
| The reset queries of asyncpg and Npgsql got `0A000` | They call `pg_advisory_unlock_all()`. | It does nothing, since no session can take such a lock. |

**Test.** `SessionStepsTest`, in which ten cases failed before. It has the pools' texts, and the drivers themselves were not run.

**Cost.** `SET; COMMIT` does not run before a write that is spelt right either, where a standby would run it. A misspelt write gets `25006` in place of `42601`. Telling the two apart would take PostgreSQL's whole grammar.

**Tried to break it.** Nineteen series of messages were put to PostgreSQL 15 and a real cluster. `DISCARD ALL` alone works with spare semicolons, a comment or the extended protocol, and no message that holds only accepted statements was refused.
`BEGIN`, `ROLLBACK`, `CLOSE`, `MOVE` and `FETCH` still run ahead of a misspelt write, as they do ahead of one that is spelt right. The manual of 0.3.0 promised nothing that is now refused.

**Left.** Cursor commands, `BEGIN` and `ROLLBACK` still run ahead of a misspelt write. Stopping those too would be wrong for a write that is spelt right, as in `BEGIN; INSERT …`, which must leave a failed block. Telling the two apart needs PostgreSQL's whole grammar. `SessionStepsTest.nothingRunsAheadOfAMisspeltWrite` shows it.

**Failed tries.** DuckDB's parser, which descends from PostgreSQL's, caught three misspelt writes of three. But it also rejected eight of nine that are spelt right, such as `GRANT`, `ALTER TABLE … OWNER TO` and `TRUNCATE a, b`.

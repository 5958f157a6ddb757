# A query node that started late served `applied` at the backup's position

**Found by** reading (a model), and then shown on clusters: with the built-in source and its bucket restored, with PostgreSQL and the bucket, and with the bucket alone. An independent tester (a model) showed a fourth form, in which the built-in source's log still reached the restored bucket.

**How it showed.** After the restore, capture started first, a query node later, and apply last. `live` was right, but `applied` went back, from position 8 to 4 in the first case. With the bucket alone, it was also served under the backup's rules.

**Cause.** `RestoreGuard` looked only at the head of the metalog. By then that had passed the remembered position, and was no longer closed.

**Fix.** A query node also remembers the highest applied position, and serves no present before it. And at its start it looks for a closed bucket in all that apply has yet to pass, which needs no folder. Such reads get `55000`.

**Not chosen.** Refusing `applied` before the last skip of positions. Each restart of PostgreSQL and capture skips, and a paused `applied` would then be closed.

**Test.** `LateNodeTest`. All four clusters were run again, each beside a restart without a restore, which is served.

**Cost.** One more write of 16 bytes a second on a query node. If apply is paused in the backup, `applied` is closed until it is resumed.

**What stays.** If the source went back with the bucket, a node that has lost its folder too cannot know what was served before. A node that was killed may have missed its last second.

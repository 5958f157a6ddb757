# A starting query node gave sessions its own defaults

**Found by** a tester (a model) of the clients.

**How it showed.** A session connected in the moment between a node's start and its first snapshot. With `repeatable read` as the source's default, its later block saw 12 shipments and 13 invoices.
PgBouncer kept that session's `UTC`, and set it for later clients, whose daily totals were then wrong.

**Cause.** The source's defaults came with the first query, but `BEGIN`, `SHOW`, half a `DateStyle` and the report of parameters used the built-in ones before it.

**Fix.** A block's mode is fixed by its first query. If that only asks for the node's state, the block keeps its snapshot, which is the safe side. `SHOW` and `SET DateStyle` wait for the defaults.
Until those arrive, `TimeZone`, `DateStyle` and `IntervalStyle` are reported only as [placeholders](pool-kept-another-clients-zone.md). `SET SESSION CHARACTERISTICS` sets only what it names.

**Not chosen.** Refusing the connection would be simpler, but `tidewater.status` must answer without the store.

**Cost.** `SHOW` of an inherited setting can wait, or get `57P03`, on a starting node.

**Test.** `StartingNodeTest`. Seven of its first eight cases fail without the fix; the eighth guards against making every block one read.

**Tried to break it.** The twelve checks that first showed it hold. psycopg2, psycopg 3, JDBC, asyncpg and node-pg connected to a node that started while the store was paused, and had the source's defaults once it was back.
But reporting no zone [crashed psycopg 3, and misled PgBouncer](pool-kept-another-clients-zone.md).

# A pool that met a starting node gave one client's time zone to the next

**Found by** a tester (a model) who read the fix of [a starting node's defaults](starting-node-gave-other-defaults.md).

**How it showed.** PgBouncer 1.18, pooling transactions, made its first connection to a starting node. Later one client set `TimeZone` and `DateStyle`, and the next read `'1/2/2026'` as 2 January instead of 1 February,
and got its dates in the other's zone. Also, psycopg 3.3 ended with a segmentation fault when it read `now()` beside `tidewater.status` on such a node.

**Cause.** That fix reported no `TimeZone`, and half a `DateStyle`. PgBouncer undoes a client's `SET` by setting what its first connection reported, and psycopg's C code expects a zone.

**Fix.** A login waits up to 3 s for the node's first snapshot, so after an ordinary restart a pool is told the source's values. If that is not enough, a user's login goes on waiting as a query would, and fails as that does. To the owner the node reports `(inherited)` and `ISO, (inherited)`, and setting those resets.
At first `IntervalStyle` went unreported for psycopg's sake, which let a pool that tracks it pass one client's style to the next. But psycopg treats a missing style as it does an unknown one, so it now has a placeholder too.

**Cost.** A login to a node that cannot load the mirror takes 3 s longer.

**Left.** Clients of a pool that logs in as the owner and met such a node are told the placeholders. psycopg then shows the right instants in UTC, and refuses to read intervals. Refusing the login would end that, but `tidewater.status` must answer there.

**Test.** `StartingNodeTest.settingWhatWasReportedBringsTheSourcesDefaultBack`, `aUsersPoolIsToldTheSourcesDefaultsHoweverLongTheStartTakes` and `aLoginWaitsForANodeThatIsAboutToBeReady`, which fail without the fix. `aPoolIsToldTheSourcesDefaults` marks what is left.

**Tried to break it.** This was read, and no pool or starting node was tried. On a running node, setting `TimeZone` to `(inherited)` resets it, where PostgreSQL gives `22023`.

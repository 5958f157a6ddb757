# A2: a reader of all data could forge notices

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** A member of `pg_read_all_data` read the prefix and wrote a logical message with it. One dropped a table from the mirror, and one that did not parse stopped capture for good. An owner who knew the
prefix could also work out the mark that makes the event triggers skip DDL.

**Cause.** The proof was a secret, and that role reads every relation, catalogs included.

**Fix.** The proof is now a row that nobody else can write. `emit` records each notice's place in the log in the unlogged table `receipts`, and capture looks for it before it parses the notice. Tidewater's own DDL is marked by an uncommitted row
in `scratch`. A notice in a transaction that is still open only prepares for the commit; if it is odd in any way, the transaction is read again. One too large to hold is left on the socket.

| way | verdict |
|---|---|
| The secret in a table with row security | Only reasoned. `pg_dump` fails on it for every role without `BYPASSRLS`. |
| Notices or receipts as rows of a logged table | Only reasoned. A `FOR ALL TABLES` publication passes them on, which stops its subscribers. |
| Receipts as large objects | Only reasoned. They appear in dumps, and `vacuumlo` would delete them, so that real DDL was ignored. |

**Tests.** `OtherRolesTest.aReaderWhoKnowsThePrefixChangesNothing` and `anOwnerWhoKnowsThePrefixHidesNoDdl` failed before, on 15 and 18. The oversized message was added to the first afterwards.

**Costs.** One more connection, and one query for each transaction that has a notice. The stream waits until such a commit is visible, so also while it waits for a synchronous standby.

**Across a crash.** A crash or failover empties an unlogged table. At first capture then took the prefix alone as proof, so a forgery in the unread log counted. Now `DoubtfulNotices` believes nothing that such a notice says, and has what it names read from the source again.
`ForgeryAcrossACrashTest.aForgeryFromBeforeItChangesNoAnswer` shows it. The cost is a new copy of each table with unread DDL at a crash, and a forger can cause one too.
Notices from before the upgrade that brought receipts are still believed, as that version would have; doubting them made upgrades copy tables. The logged function `receipts_installed` says where they end.

The outside check `reader-forges-notices` holds.

**Tried to break it.** A tester (a model) rewrote a column around crashes, a clean restart, a prepared transaction, a truncation of `receipts` and an upgrade from 0.3.0 under DDL, and on 18 around a switchover and back with synchronized slots.
Those were followed. Two other ways [made capture ignore real DDL](genuine-notices-ignored.md), and a forgery [stopped it for good](unreadable-forgery-stops-capture.md). No way was found to make receipts outlast a crash, other than those above.
`PostgresIT` and `UpgradeTest` are as strict as before: they changed only in how DDL is marked and in the exact list of tables. `MirrorRig.unannounced` is new, and replaced no assertion.

**Tried to break it,** once unproven notices were doubted. On 15, a crash after DDL that capture had read caused no copy. Unread DDL at a crash had its tables copied, even for a new empty partition or a `GRANT` of a column.
DDL that was unread at an upgrade from 0.3.0 caused no copy, on 15, and on 18 across a crash. No new forgery was tried.
`ForgeryAcrossACrashTest` no longer demands that a table keeps its id across a crash with an unread notice. That is the cost above, and it made the test weaker on ids, though it checks the answers instead. The strict form is `ddlFromBeforeItCopiesNothing`, a known bug.

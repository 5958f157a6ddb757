# A table that was made just before a crash was absent, and its name read another

**Found by** a tester (a model) who crashed PostgreSQL while capture was behind. No release had it.

**How it showed.** With `search_path = v2, public`, `v2.shipments` was created and filled, and PostgreSQL crashed with that unread. While capture read the backlog, `shipments` meant the frozen `public.shipments`: 34,749 invoices had one shipment.
A new table without a namesake got `42P01`.

**Cause.** The crash lost the notice's receipt, so capture only asked for a fresh description. That comes at the end of the log, and the commits before it were published without the table.

**Fix.** The name that such a notice gives a table or view is recorded as awaited (`AwaitedNames`), until every table has been described again. It ends the search along the path with `55000`, and Iceberg says that the table is being copied.

**Tests.** `ForgeryAcrossACrashTest.aNameThatWasTakenBeforeItIsAwaitedUntilItsRelationIsDescribed`, and `RelationNamespaceTest.anAwaitedNameEndsTheSearch` for queries.

**Cost.** A forged notice that is unread at a crash can make a name fail for as long. Listings of tables lack an awaited one.

**Tried to break it.** PostgreSQL crashed with eight changes of tables and views unread. Afterwards every name answered as at the source. The wait itself was not watched.

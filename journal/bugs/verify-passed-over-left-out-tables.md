# `verify` passed over two kinds of table that had left the mirror

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** On PostgreSQL 18, a plain `ADD COLUMN … GENERATED ALWAYS AS` took a table without a key out of the mirror. `status` was healthy, and `verify` said that the mirror equals the source. It said so too of a table whose DDL an event trigger refuses.

**Cause.** The first reason was not among those that count as a fault. The second was listed for `status` alone.

**Fix.** Both are named by `status` and `verify`, which exits 2.

**Cost.** The first `up` now refuses a table that has a virtual column and no key, as it does others that need a change. Before, it left it out.

**Tests.** `SourceDigestsTest.aTableThatNeedsAKeyForItsVirtualColumnIsNotPassedOver` and `OddSourceTest.aTableThatRefusesDdlIsLeftOutAndNamedUntilARestartCanPrepareIt`.

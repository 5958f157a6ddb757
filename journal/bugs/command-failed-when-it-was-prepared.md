# A command failed when it was prepared, before its temporary table existed

**Found by** `SessionsIT` on [fresh seeds](../long-runs-of-the-generators.md), such as 1799510274089 and 1799510274402.

**How it showed.** Preparing `TRUNCATE t`, `ALTER TABLE t` or `COPY (TABLE t)` got `25006` or `42P01`. PostgreSQL fails only if `t` is still missing when they run.
Also, `SET TRANSACTION ISOLATION LEVEL` was accepted after a query had been prepared in the block.

**Cause.** Every statement was looked up when it was prepared, and only a block with one snapshot counted that as its first query.

**Fix.** Such a command is routed again at each run. Preparing a query fixes the mode of any block.

**Tests.** The last two lines of `dialogues.txt`.

**Cost.** Such a command on a mirrored table gets its `25006` when it is executed.

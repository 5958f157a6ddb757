# A held table stayed closed under steady updates

**Found by** reading the manual, which admitted it.

**How it showed.** Once a table larger than `source.row_cache` was held, for any reason, it stayed closed for as long as updates of its old rows needed their large values from the mirror. That was so even if each lookup was quick.

**Cause.** Each lookup of a held table first waited for a commit, and then ran beside the stream. Meanwhile the next such update came. A lookup also covered only the older of the queue's two files.

**Fix.** After its first lookup, a held table may make the stream wait for `source.max_table_wait`, as a live one may. No update comes meanwhile, so the queue empties. A lookup takes its keys from both files.

**Test.** `HeldTableTest.aHeldTableOpensUnderSteadyUpdatesThatNeedLookups`.

**Cost.** While a held table's lookups are slow, other tables wait 1.5 s before each.

**What remains.** If every lookup takes longer than that, and another is always needed by its end, the table stays held. Only the mirror has those values, so it could open only by making all others wait, and the next update would close it again. That has no test.

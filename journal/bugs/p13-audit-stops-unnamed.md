# One slow table stopped the audit, unnamed

**Found by** the search of 0.3.0, by models that read and ran it.

**Cause.** Found by reading. A time-out while describing or measuring one table, or a file of it that could not be read, ended the whole round. With few tables that was every round. A time-out in the sample itself was only logged at the debug level.

**Fix.** Such a failure costs only that table's turn. After three in a row, `status` names the table.

**Test.** `AuditTest.aTableThatTakesTooLongIsNamed…`.

**Tried to break it.** On clusters, one table was held under an exclusive lock while another had a wrong row. The audit repaired it after 66 s, and after 12 and 51 s without the lock. In an earlier run, just after other faults, it had not within 90 s. The machine's load was 100 to 250, and the audit rests fifty times as long as it works, which probably explains those times. A time-out was not tried.

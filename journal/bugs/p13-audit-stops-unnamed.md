# One slow table stopped the audit, unnamed

**Found by** the search of 0.3.0, by models that read and ran it.

**Cause.** Found by reading. A time-out while describing or measuring one table, or a file of it that could not be read, ended the whole round. With few tables that was every round. A time-out in the sample itself was only logged at the debug level.

**Fix.** Such a failure costs only that table's turn. After three in a row, `status` names the table.

**Test.** `AuditTest.aTableThatTakesTooLongIsNamed…`.

# `up` succeeded though a new exclusion was not in force

**Found by** a tester (a model) who ran `up --set source.exclude_columns=…` from a shell without the password, and with no free connection.

**How it showed.** `up` exited 0, capture was not restarted, and `live` served the column's new values.

**Cause.** `up` asks the database whether capture has the file's choice, and took no answer for a yes.

**Fix.** Without an answer, `up` compares the file with the mirror's own record, and exits 1 if they differ. Capture runs on with its old settings until an `up` that can connect.

**Test.** The last step of `SessionDefaultsIT.eachUserStartsAsAtTheSource`.

**Cost.** An `up` that cannot connect also fails after a change that only lets more in.

**A new tester (a model) tried the fix.** The first case now exits 1. So does `up` without the password for a new excluded table, a narrower `source.tables` and a mistyped pattern, and it exits 0 for an unchanged file. After each `up` that exited 0, no excluded value was served. A database with no free connection was not tried again. SessionDefaultsIT only gained a step.

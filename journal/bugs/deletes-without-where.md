# pg-safeupdate refused two of the mirror's deletes

**How it showed.** `postgres check` and `up` ended with `DELETE requires a WHERE clause`.

**Fix.** Both have `WHERE true`. No other statement that is run or installed lacked one.

**Test.** `SafeUpdateTest` reads the sources, since no distribution has the extension. A stand-in library that refuses the same statements was run by hand.

# A function's result lacked the collation of an argument that it only compares

**Found by** the query generator, with the seed 1799231136551526 in an en_US database.

**How it showed.** `least(string_to_array(a, b, c COLLATE "C"), …)` chose by the default collation. `NULLIF`, `array_remove` and `array_replace` lost the collation in the same way.

**Cause.** A result's collation was derived from the expression that a function is rewritten to. An argument that appears only in a condition there gave none.

**Fix.** `Derivation.passOn` gives every function's result the collation of all its arguments. Its cost in translation was not measured.

**Test.** Five lines of `errors.sql`, where the collation must meet another. Four fail without the fix.

**Tried to break it.** Of 1,251 queries on 15 and 18, 17 gave other rows. All had an explicit `COLLATE "default"` on the compared argument, which the fix took for no collation. It is now passed on too, and two more lines of `errors.sql` fail without that.

# A window dropped the order of an ordered subquery

**Found by** a tester (a model).

**How it showed.** `SELECT id, count(*) OVER () FROM (… ORDER BY total DESC) x LIMIT 3 OFFSET 700000` gave another page. A calendar from `generate_series` lost its order beside a window too.

**Cause.** After any window, the order of the input was at most the usual one, by which few steps sort. Beside a correlated running total of floats it was forgotten.

**Fix.** Windows with no partition or order pass on all that is known of the order, as a plain select does. After other windows, rows that had a whole order still have one: the window's, and then their own.

**Test.** `DifferentialTest.aSetKeepsItsOrderWhereThatShows`, over the part "Beside a window" of `corpus/sequences.sql`.

**Cost.** One more sort for a window over ordered rows.

This fix has had no independent try at breaking it.

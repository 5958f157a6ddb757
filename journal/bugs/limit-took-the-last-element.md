# `LIMIT` over a lateral set took the last element

**Found by** a tester (a model).

**How it showed.** `SELECT e FROM customers c, unnest(c.phones) e WHERE c.id = 1 LIMIT 1` gave the last phone. So did `OFFSET`, `FETCH` and `DISTINCT ON`, with any set, and through subqueries and `WITH`.
`row_number() OVER ()` and `array_agg` over sets from a `UNION ALL` took the first element of each arm before any second one.

**Cause.** The engine's joins reverse and mix rows. If a table came first in the join, its order was only noted as the usual one, and only a correlated limit sorted by that. A window dropped what was known of the order.
In windows and aggregates, the number of the arm came after the place in the set, or not at all.

**Fix.** A limit sorts by the usual order if a set, a list or an ordered subquery has passed a join, a subquery or a window (`Shuffles`). Windows and security barriers pass the order on. A limit over a recursion sorts within each round or prefix, so it still stops an endless one.
The keys that a window or aggregate gets for the usual order are marked, and `Arms` puts each arm's number in its place among them.

**Test.** `DifferentialTest.aSetKeepsItsOrderWhereThatShows`, over `corpus/sequences.sql`. Of its first 65 queries, 51 failed before.

**Cost.** Such a limit waits for all rows of the join, as the manual says. A set in the select list of a plain scan still streams.

**Left.** Rows with no primary key or order have nothing that keeps each one's elements together. The manual says so.

**Tried to break it.** Of 2,500 generated nestings of sets, limits, windows and unions, three differed, each only in the order of an uncorrelated union's arms, which is not promised.

**The try to break it.** A tester (a model) found that two windows, of which the second has longer keys, now gave the first one's order. PostgreSQL sorts once, by the longer, and so does `Sequence` now (the last query of `corpus/sequences.sql`). Two windows with opposite orders can still end in the other one's, which is not promised. `big, generate_series(1, 365) LIMIT 3` over 2M rows takes 1.6 s in place of 0.01 s, and with 10,000 values over 12 s.

# The built-in source accepted a second insert of a key

**Found by** a tester (a model) of the core, who read the code and then showed it with three connections and no fault.

**How it showed.** Just after an `ALTER TABLE`, one transaction deleted a table's highest key, a second inserted it again, and a third made the table's first other insert. A later insert of that key then succeeded.
It replaced the acknowledged row at the source, and in two runs of three the mirror held both rows. A new leader or a restart opens the same window as the `ALTER`.

**Cause.** `KeyCeilings` keeps a bound above each table's keys, so that a key beyond it is known to be free. The first insert searches for the bound. A writer that committed during the search found no bound to raise, and the search did not see its row.
The code assumed that every writer asks for the bound first, but one that builds on a row that is still being committed does not.

**Fix.** A writer that finds no bound waits for any search that is under way, and then raises what it found.

**Test.** `KeyCeilingsTest`, which fails without the fix.

**Cost.** Such a commit is acknowledged only once that search has ended. It is made once for each table, and took about 1 s behind 400,000 deleted rows.

**Tried to break it.** The first case gave `23505` in both of two runs, and reading found no other gap.

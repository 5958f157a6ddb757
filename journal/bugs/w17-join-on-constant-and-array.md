# W17: a join on a constant and an array loses rows

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** `a.lane = b.lane AND a.stops = b.stops` lost a row for each null array, if `lane` was a constant on one side.

**Cause.** DuckDB 1.5.6's hash join, when an array follows a constant key and some key is null.

**Fix.** It had been made before this work began: arrays are compared by their sort keys, and an outer array enters a subquery as text.
We tried its siblings: `USING` in a left join, a row `IN` a subquery, `IN` a list of columns, `INTERSECT ALL` and `EXCEPT`. All agree.

**Test.** `DifferentialTest.whatWasOnceWrongStaysMended`, over `corpus/mended.sql`. Three of its joins failed with the sort keys turned off.

**Tried to break it.** Eleven joins against PostgreSQL 15, on a real cluster: a constant before an array, a row, a slice or `jsonb`, in inner, natural full and left joins, `EXISTS` and `INTERSECT`. All agreed, and `sql-answers` holds.

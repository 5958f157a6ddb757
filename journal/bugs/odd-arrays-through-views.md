# An array of several dimensions is refused through a view

**Found by** a tester (a model) who compared answers with PostgreSQL's. It is open.

**How it showed.** `SELECT m FROM t` answers, but `SELECT m FROM view`, `m IS NULL` and `m::text` get `0A000` once they meet such a row. So do an array that does not start at 1 and an infinite interval. A `timestamp[]` past the year 294247 gets `22008`. No answer is wrong.

**Cause.** The engine has no form for these values. Only the outermost select list passes a column's stored text through, in `TextForms.toResult`.

**Fix.** None was tried. Each subquery would have to carry the text beside the value.

**Test.** `RareFormsIT.anArrayOfSeveralDimensionsIsSelectedThroughASubquery`, marked as a known bug.

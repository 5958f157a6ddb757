# A view of a column whose type was changed could never be read

**Found by** the model that [checked the promises](../promise-checks.md).

**How it showed.** After `ALTER TABLE r ALTER n TYPE int`, a new view of `n` got `0A000` for good, and one of the whole row `55000`. No release had it.

**Cause.** Such a column's id is its number plus 65,536, and `MirroredViews` took the id for the number.

**Fix.** It uses `Column.place`, as the catalog's comments and foreign keys do. Generated and excluded columns are known by their numbers.

**Test.** `ViewsIT.aViewReadsAColumnWhoseTypeWasChanged`, which failed before.

**Tried to break it.** Views by name, by `*` and under column aliases agreed after a column was retyped twice, another with `USING`, and a third dropped and added again, and again after a rename. So did the column's comment. A view whose column is the table's row gets `0A000`.

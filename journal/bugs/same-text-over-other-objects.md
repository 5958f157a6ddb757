# The same text over other objects counted as unchanged

**Found by** an independent tester (a model), on the fix for [old definitions](old-definitions-stayed-open.md).

**How it showed.** A table was renamed, a masking view took its name, and the outer view was replaced by its own text and then granted. In `applied` and under `as_of`, the user read the unmasked rows. So it did after a new overload behind a quoted body, after a composite type lost a field, and through a view that the companion computes.

**Cause.** `Redefinitions` compared printed texts, and passed over inputs that were inputs no longer. It did not look at overloads, looked at types only within rules of access, and was not asked about the companion's views.

**Fix.** Two texts are alike only if each name is bound to the same relation or function, or to the successor of a dropped one. Each function that now has a name which a quoted body calls must have been a candidate in the plan. A scanned composite, at any depth, must have had its fields since the position. The companion asks about a view as it does about a function.

**Test.** `MigratedRulesIT`, with nine more migrations. Seven leaked without the fix, and two must leave reads served.

**Not chosen.** Comparing a composite's fields with those in `live`: their description is polled, and so can be later than the grant.

**Cost.** If a quoted body calls a bare name and sets no search path, a new function of that name in any schema counts as a change until the position has passed it.

**[Closed later](operators-and-inner-fields.md):** operators and casts in quoted bodies, a table's row type as a column's type, and a composite that is also renamed behind a backlog.

# An array that was cast from a vector had no lower bound of its own

**Found by** a tester (a model). It was a known issue.

**How it showed.** `'10'::oidvector::oid[] = '{10}'` was true. PostgreSQL's array starts at 0, so there it is false. The array also printed as `10`, not as `[0:0]={10}`, and had the type `oidvector`.

**Cause.** The engine's lists have no lower bound, so the cast kept the vector's type to count from 0.

**Fix.** An array's type tells whether it starts at 1, at 0, or at either (`SqlType.Start`). The last arises where the two kinds meet, as in a comparison or `coalesce`, and after `||`. Printing, comparing or subscripting such a value gets `0A000` unless it is empty or null. `unnest`, `ANY` and `@>` ignore the bound and still work, as catalog queries need.
An empty vector has the length 0, as in PostgreSQL. A subscript of a `name` other than 0 gets `0A000`, where it got `42804`.

**Tests.** `DifferentialTest.anArrayFromAVectorStartsAtZero` and `anArrayThatMayStartAtZeroOrOneIsRefusedWhereThatShows`. `RareFormsIT.anOidvectorAsAnArrayStartsAtZero` lost its mark, and now demands the refusal of that comparison.

**Cost.** None for other arrays.

**Later.** PostgreSQL keeps a dimension of length 0 when it casts an empty vector to an array of the same elements, so `array_length` is 0. It was null here. `Start.VECTOR` now marks such an array, and `anArrayFromAVectorStartsAtZero` has the cases.

**Left.** The mark is lost in `array_remove` and `array_replace`, and where the array meets another kind, as in `coalesce` or a comparison. There it is an ordinary empty array. That is [since mended](orders-and-parameters-that-differed.md).

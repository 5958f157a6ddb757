# The variance of many tiny floats could be negative

**Found by** a tester (a model) who read the fix of [W22](w22-admitted-differences.md).

**How it showed.** `var_samp` of 300,000 times `1e-200` was `-0`, and in PostgreSQL `0`. No release had it.

**Cause.** The squares underflow to zero, while the square of the sum is exact, so their difference is negative.

**Fix.** A negative sum of squared distances is zero.

**Test.** A line of `corpus/mended.sql`.

**Tried to break it.** Ten queries on a real cluster and on PostgreSQL 15, over 2,000 to 300,000 values between `5e-324` and `1e-44`, with covariances, regressions, a window and a NaN.
All agreed, compared as the numbers that a driver reads, with the sign of a zero.

# `FuzzIT` ran without the companion

**Found by** a model that looked for tests which had been eased after a failure.

**Cause.** At seed 9029 the companion's `avg` of intervals overflows, and the source's does not. The rows come in another order, and so does the running sum.

**Fix.** The companion is on again. Its answers do not count towards the floor of equal ones, which so still measures the dialect.
The judge excuses such an error only if PostgreSQL raises it too for the same query on the rows in the order of their key, which is [the companion's](companion-sums-varied.md).

**Test.** `FuzzIT`, with the same seeds.

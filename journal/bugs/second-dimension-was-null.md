# The length of an array's second dimension was null

**Found by** [generated queries](../generated-queries.md), at seed 1799218081427742.

**How it showed.** For an array of two dimensions, `array_length(a, 2)`, `array_lower` and `array_upper` gave null, and `generate_subscripts(a, 2)` no rows. Computing with such an array should get `0A000`.

**Cause.** Reading the array is what refuses it, and `array_length` read it only for the first dimension.

**Fix.** It reads the array for any dimension. The other three are written over it.

**Tests.** Five lines of `corpus/corners.sql`, which gave wrong rows before, and three of `corpus/mended.sql`.

**Tried to break it.** 14 queries on a real cluster and on PostgreSQL 15, with stored, empty and null arrays, and dimensions that are zero, negative or null. Four agreed. The ten with several dimensions or another lower bound got `0A000`.

# The companion answered nothing if the source had `cube`

**Found by** a model that tried the [order of scans](companion-sums-varied.md) on a column of each type.

**How it showed.** Every statement that needs the companion, temporary tables included, got `0A000` with `unrecognized configuration parameter "mirror.settings"`. `earthdistance` requires `cube`, and the script of `seg` makes the same call.

**Cause.** Those extensions' scripts call `current_setting`, which the template had already replaced.

**Fix.** Extensions are created first.

**Test.** `CompanionIT` now has `earthdistance` in its schema, and calls it.

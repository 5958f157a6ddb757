# P10: Iceberg gave HTTP 500 for the feed of a table with a `_position` column

**Found by** the search of 0.3.0, by models that read and ran it.

**Cause.** The feed's schema had two fields of one name.

**Fix.** In a feed, the table's column gets a trailing underscore, so the feed's four columns always have their documented names. The table itself is unchanged.

**Test.** `ServedTablesTest.aColumnNamedLikeTheFeedsOwnGivesWayThere`, which fails without the fix.

The outside check `iceberg-feed-with-reserved-column` holds.

**Tried to break it.** PyIceberg read the table and the feed of one with `_position`, `_position_`, `_Position`, `_op`, `_row_id`, `_file` and `_pos`. Every value was under a name of its own. The outside check holds.

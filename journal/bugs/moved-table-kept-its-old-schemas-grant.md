# A moved table stayed under its old schema's grant

**Found by** an independent tester (a model), on reads of the past.

**How it showed.** After `ALTER TABLE … SET SCHEMA`, a user with a grant of the old schema still read the table by `tidewater.as_of` and in an open block.

**Cause.** The grant was matched only with the schema at the read's position.

**Fix.** It must also cover the schema in the newest record of access.

**Test.** `AsOfIT.aTableThatLeavesAGrantedSchemaTakesItsPastAlong`.

**Cost.** The refusal is `55000` after a wait, since the record may be the one that is behind.

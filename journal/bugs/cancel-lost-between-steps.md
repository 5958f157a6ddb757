# A cancel request was lost if it came while its statement was prepared

**Found by** a model, when a check of [added query nodes](added-query-node-was-unseen.md) still failed on a cold node.

**Cause.** Each step of a statement forgot the request as it ended, whether or not it had looked.

**Fix.** The request holds until the statement ends.

**Test.** `PgServerTest.aCancelThatPreparingOverlooksStillEndsThatStatementAlone`.

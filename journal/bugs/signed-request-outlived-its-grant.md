# A signed request for an Iceberg file outlived its grant by 15 minutes

**Found by** reading (a model), against the promise that access ends within a second.

**How it showed.** A user's Spark got a request that the bucket honoured for 15 minutes, whatever became of the grant.

**Cause.** S3 cannot take a signature back.

**Fix.** Only the owner's requests are signed. Users' files pass through the query node.

**Test.** `GrantsIT.theBucketIsOpenedOnlyToTheOwnerForAWholeFileWithoutDroppedColumns`.

**Not chosen.** Dating the signature back would shorten its life, but only to what the clocks' errors allow.

**Cost.** The query node's network bounds a user's scan.

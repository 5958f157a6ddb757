# A feed's gap was cut short when capture resumed

**Found by** reading (a model), and then seen in a test against PostgreSQL.

**How it showed.** A table was being copied again, and rows came and went in two commits. Capture restarted, and the copy ended with no further update or delete. A reader whose position lay between the two commits got no `72000`.

**Cause.** The gap is published at the first such change, and lengthened when the copy ends. Only capture's memory knew that it had to be.

**Fix.** The stored catalog lists those tables. It does so among the database's attributes, since capture of 0.5.0 refuses a new field.

**Cost.** One more catalog is stored for each copy with a gap.

**Test.** `FeedTest.aGapReachesToTheEndOfACopyThatCaptureHasResumed`.

# An upgraded query node refused every read of a mirror that 0.3.0 had described

**Found by** the model that [checked the promises](../promise-checks.md).

**How it showed.** In a rolling upgrade, each read waited 30 s and got `55000` until capture, and for `applied` apply, had followed.

**Cause.** Reads waited for `description.whole`. Release 0.3.0 stored collations, defaults and row security, but no such mark.

**Fix.** Capture writes `description.whole = false` together with a database's first attributes. Attributes with no mark are therefore 0.3.0's, and count as whole. What 0.2.0 stored has none, and still waits.

**Tests.** `DescriptionGateTest.whatTheThirdReleaseDescribedIsServed` failed before. `UpgradeTest.theSourceCountsAsDescribedOnlyOnceEveryTableIs` fails without capture's mark.

**Left.** Until the new capture has described a table, `FROM ONLY` it answers as in 0.3.0, and a view of it is refused. A description that 0.3.0 had only begun is served, as 0.3.0 served it.

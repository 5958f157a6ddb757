# P2: `REPLICA IDENTITY FULL` broke other replication

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** A subscription into the database stopped for good. Updates failed beside another publication's column list that came after `up`, and on 18 beside a generated column that it leaves out.

**Cause.** The mirror replaced an identity that others relied on, and looked only for column lists, and only before the first `up`.

**Fix.** `identity_clash` names all three cases, and is one of the obstacles to mirroring a table. So `up` refuses such a table. DDL that makes a clash later, on a table, a publication or a subscription, takes the table out of the mirror and gives it its
identity back in the same statement, with a warning. `status` gives the reason.

**Tests.** `ApplicationWinsTest.aTableLeavesTheMirrorRatherThanBreakAnotherPublication` and `aTableLeavesTheMirrorRatherThanStopItsSubscription` failed before, on 15 and 18. `HarmlessTest` expects the refusal's new wording.

**Costs.** That DDL takes the table's exclusive lock. A table that clashes at the upgrade leaves the mirror then, even if its subscription's publisher sends whole rows and so was not harmed.

The outside checks `full-identity-stops-a-subscription`, `full-identity-with-generated-column-pg18` and `later-column-list-breaks-updates` hold.

**Tried to break it.** A tester (a model) added column lists by `CREATE` and `ALTER PUBLICATION`, and under `REPEATABLE READ`, on 15 and 18. Updates went on, except [once the index was renamed](renamed-identity-index-forgotten.md). `HarmlessTest` changed only in wording, and is as strict.
One case of `ApplicationWinsTest` once failed on 18. It did not in 41 runs of the class on an overloaded machine, so the cause is unknown.

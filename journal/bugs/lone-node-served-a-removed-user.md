# A lone query node that was cut off from the store served a removed user without end

**Found by** an independent tester (a model), reading the manual against the promises.

**Cause.** A node trusts its list of users through an outage of the whole store. It took a log that stood still at every query node for proof of one. A lone node, or all of them behind one broken link, saw just that.

**Fix.** Each node reports how long ago the store last answered it. Trust is renewed only while all nodes that write say that they lost the store at about the same time.

**A failed try.** At first, writers that did not answer were passed over. A second tester (a model) cut off a host with the query node and one apply node, which then vouched for each other. `ClusterStatusTest` has that case.

**Test.** `SharingTest.aLoneNodeThatIsCutOffFromAWorkingStoreServesOnlyTheOwner` fails without it.

**Cost.** If a writing node is down or restarts during an outage, users get `57P03` from a minute later until the store is back.

**Left.** An operator's machine that reaches the store while no node does can still remove a user unheard.

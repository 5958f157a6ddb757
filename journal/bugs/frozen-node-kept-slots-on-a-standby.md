# A frozen capture node kept its temporary slots on a standby

**Found by** reading the code of a takeover. It was not shown with a frozen process.

**Cause.** The node that takes the lease ends its predecessor's decoding sessions, but did so only on the primary. Those on a standby are idle outside any transaction, so no time-out ends them, and the guard does not see the log that their slots hold.

**Fix.** `AbandonedLanes` ends them on each standby of the source's address, if they began before this node led.

**Cost.** One more short connection to each such standby every 5 s.

**Test.** `StandbyTest.theTemporarySlotsThatAnEarlierNodeHasOnAStandbyGo`, in which an open connection stands for the frozen node.

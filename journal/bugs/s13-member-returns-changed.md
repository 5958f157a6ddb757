# A member that returned with other settings refused all reads

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** After a crash, the only query node started with `query.agreement = off`, or on another port, and answered `57P03` for good (the outside checks `agreement-off-after-crash` and `member-on-new-port-refuses`).

**Cause.** A node that wants no seat proposed nothing, even with proof that the member was dead. And each of a process's claims included its port.

**Fix.** Such a node now mends a stalled membership like any other, and vacates it where another would found one. A process also claims its folder's lock on its IP address, whatever the port or host name.

**Tests.** `AgreementTest.aNodeThatWantsNoSeatEndsItsDeadPredecessorsMembership` and `LostMembersIT.theOnlyMemberReturnsOnAnotherPort`. The simulation's operator no longer helps when a node wants no seat.

**Cost.** None. The claim keeps the IP address, because machines resumed from one image share a boot id and inode numbers.

**Tried to break it.** Both outside checks passed again, and reading found no hole. Nothing else was tried.

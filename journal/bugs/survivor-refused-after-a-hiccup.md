# One of two query nodes died, and the other refused every read

**Found by** a tester (a model) who killed a query node under load.

**How it showed.** A node that had just been left out for a short pause answered `57P03` from the other's death until its return.

**Cause.** After removing a slow peer, the lone member answered without the store for a second, and for as long as the peer was joining. Nobody could replace it then, since it might only be cut off.

**Fix.** A removal that leaves one settled member makes the membership watched at once, and names the settled members that it left out as *heirs*. An heir, or a process that proves an heir dead, may end that membership:
the one before needs the heir's answers, so it cannot agree again. Other nodes must still wait for the lone member to make it replaceable, which it now does at once.

**Tests.** In `AgreementTest`, `aMemberThatWasLeftOutTakesOverWheneverTheOtherDies` and `aMemberThatHasJustLeftTheOtherOutAgreesToNothingOldOnceReplaced` failed without the fix.
`anOutsiderDoesNotReplaceMembersThatMayNotKnowOfARemoval` guards the limit. The simulation's operator no longer helps while an heir can return, and 2,060 fresh seeds passed.
On a cluster, after a pause of 0.4 s and a kill, the survivor served in 1.3 and 1.4 s, and in 1.2 s without the pause.

**Cost.** With two members, every removal makes reads wait for the store until the other has settled again, and fail if the store is away just then. It takes one more small object.
`heirs` is a new field, set only in watched memberships, which release 0.3.0 never meets.

**What stays.** On an overloaded machine, two nodes went through about 100 memberships in four minutes. Each silence of 120 ms still causes a removal, [for the reasons given before](../agreement.md#what-failed).
That refuses no read by itself. Two query nodes shared two cores with 16 busy loops and 20 scanning clients, and went through 117 memberships in 90 s. Three did with 24 loops and 30 clients, while one was killed and started three times: 146 in 100 s.
None of 4,903 reads got `57P03`, and each new commit showed within 2.4 s. The third node did not come to serve between its kills, so its joining was not part of that.

**Tried to break it.** Two query nodes on an overloaded machine met 11 rounds of pauses in turn, kills, cuts of their peer ports and a paused store.
In 5,035 reads of `live` and `applied`, no position went back across clients. Of 76 memberships, 10 had heirs, and only one of those was then vacated.
By reading, each unwatched membership that could still agree needs the heir's answer, so no order of faults was found that breaks it. The simulation is stricter than before: its operator steps in less often, and no check changed.

# Memberships piled up under "Healthy"

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** With one peer port firewalled, that node joined and was removed every 8 s, which wrote 33,000 objects a day and made its peer's reads wait each time (the outside check `memberships-pile-up`).

**Cause.** The pause before joining again stopped growing at 8 s, and nothing reported it.

**Fix.** The pause grows to a minute, and holds for founding too. After six seats lost in a row the node reports that its peers cannot call it, so `status` is unhealthy and names the port.

**Test.** `AgreementTest.aNodeThatCannotBeCalledSeldomTriesAgainAndSaysSo`.

**Cost.** After the port is opened, the node stays a client for up to a minute.

**Not done.** Memberships are still never deleted, and an unheeded fault writes about 7,000 a day. Deleting them needs a floor, which every look would have to read.

**Tried to break it.** The outside check passed again. In runs with cuts between the query nodes, `status` named no problem once they had ended.
The simulation's check for garbage was still too weak, since it exempted any number of memberships, and a pin of any length. It now demands that memberships cease after the faults, and exempts only the planned slots.
A planted bug of each kind fails it. 1,890 fresh seeds passed both checks, though one first failed [for another reason](second-report-of-a-job.md).

**Still open, with the markers of floors.** Requests to pause are deleted by now. The other two are a `Series`, whose reader takes one absent key as proof that it knows the newest. Deleting in order would be safe if it then also found its own marker, but that is a second request, in turn, for each commit and each check of a head.
Sparing it by the time since the last look would rest safety on a clock, and a node of 0.5.0 would do neither. So nothing was changed. `ChainTest.oldMarkersOfTheFloorAreDeleted` is expected to fail.

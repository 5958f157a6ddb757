# U5: `IndexingTest` was loosened from 8 runs to 12

**Found by** the search of 0.3.0, by models that read and ran it.

**What was found.** The reason given for 12 was three runs in each of four tiers. That is not what happens: as their rows are deleted, runs sink through seven tiers,
and large runs are merged by sixteens. The test's workload is deterministic and reaches 12, so 8 cannot come back, and 12 alone says little about merging.

**Change.** The test keeps that bound, and now also asserts the rule itself after each of its 60 rounds: no tier holds four small runs. It holds, so there is no bug behind the looser bound.
A first form of the assertion counted large runs too, and failed on four of those in one tier, which is as designed.

**Tried to break it.** A second reader compared it with `6fef4705`. No bound or assertion was loosened or removed, and one assertion and two tests were added, so it is stricter. The earlier step from 8 to 12 was not measured again.

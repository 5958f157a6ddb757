# An outage of the store stranded a member

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** `AgreementIT.readsGoOnWithoutTheStore` failed one run in four (T5), and the outside check `store-outage-strands-a-member` every time. A node that was one entry behind its peer when the store went away failed all reads until it returned.

**Cause.** A node took no entries from peers once the store had been silent for 5 s, and the thread that would have taken them spent those 5 s waiting for the store.

**Fix.** A node always follows its peers' entries. The limit had one good effect, which stays: a node that alone has lost the store fails `/health`, and stops trusting old grants. It now tells that by entries that keep arriving while the store ignores it.

**Failed idea.** Taking entries sooner, on a thread of their own, would have left the same trap for a node that is paused as the store goes away.

**Test.** `AgreedReadsTest.aNodeThatLostTheStoreFirstFollowsItsPeersAndIsUnfitOnlyWhileTheyMoveOn`. It replaces a test that demanded the refusal.

**Cost.** None. A node that alone has lost the store now answers what its caches allow.

**Tried to break it.** The outside check passed again, but the fix let [a removed user read again](removed-user-reads-again.md). The replaced test was wrong to demand that the owner's read fail. Yet that refusal had also kept old grants from being renewed, which nothing tested any more. Two new tests do.

# S7, in the built-in source: a leader that alone lost the store kept the lead

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** The leader reached its followers and not the store. `live` stood still, and at the bound writes were refused.

**Cause.** Only a full or slow disk made a leader hand over.

**Fix.** Once the leader's capture has published nothing for 3 s, `Relief` has the followers try the store. `StoreProbe` lists, reads and sends again the metalog's oldest entry, so it tests writes and adds nothing.
The leader hands over only if a follower passes within 2 s, it then fails the same probe within 4 s, and that happens twice running. So an outage for all, a slow store or a giant transaction moves nothing.

**Tests.** `CutOffLeaderTest` refuses one node's writes alone, and fails on the old source. `SuccessionTest.aLeaderThatIsCutOff…` cuts off all three, sees no handover through four probes, and then frees one.
The outside check `source-leader-without-store` holds.

**Costs.** Open transactions roll back, as in any change of leader. The first probe [was too small](leader-with-stuck-uploads.md), and now writes an object of its own.

**Tried to break it.** Only by reading, which found nothing, and by the outside check, which holds on a machine at a load of about 200.

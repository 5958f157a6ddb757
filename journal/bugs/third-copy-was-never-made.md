# Beside a full or read-only store node, objects kept two copies

**Found by** an independent tester (a model), on disk faults.

**How it showed.** With one such node of five, over half of the new objects never got their third copy. A read-only node was healthy.

**Cause.** Only an object's three homes fetched it, and a node stayed a home for as long as it sent heartbeats.

**Fix.** The leader judges by the outcome. `Spares` offers each object that stays short of copies to a node outside its homes, and to another in the next round. An upload replaces a failed third attempt at once. Each node writes a byte to its disk every 3 s, and reports a failure or a hang. Nothing stored or sent has a new form.

**Rejected.** Treating a full node as absent: it would shed all its copies, have room again, and take them back.

**Test.** `StoreRecoveryTest.copiesThatANodeCannotKeepAreMadeElsewhereUntilItCan`.

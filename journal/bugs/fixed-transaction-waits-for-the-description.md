# A transaction waited for a description that it could never see

**Found by** a tester (a model) whose `REPEATABLE READ` readers got no answer during an upgrade from 0.2.0.

**How it showed.** After `SELECT tidewater_position()`, the transaction's next query waited 30 s and got `55000`, even if the source's description had arrived.

**Cause.** A probe is answered without the description, and fixes the transaction's position. `DescriptionGate` then polled that same snapshot.

**Fix.** Such a transaction gets `55000` at once, with the hint to start a new one.

**Test.** `DescriptionGateTest.aTransactionFixedBeforeTheDescriptionIsRefusedAtOnce`. The fix has no cost.

**A new tester (a model) tried the code at `8cc60f23`.** With a new query node over 0.2.0's capture, a transaction that had probed got `55000` at once with the hint, and a new one worked after capture's upgrade. One begun with plain `BEGIN` is refused in the same way.

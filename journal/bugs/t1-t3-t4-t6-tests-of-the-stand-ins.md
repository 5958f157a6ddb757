# T1, T3, T4 and T6: tests of the store, source and consensus that failed now and then

**Found by** the search of 0.3.0, by models that read and ran it.

| test | cause | change |
|---|---|---|
| `AppendOrderTest.aSnapshotLeavesNoEntry…` | The state machine loads a snapshot while the old log is still being dropped, and the test looked in between. A kill there was [W7](w7-log-misses-its-snapshot.md). Its partition also let snapshots through. | It waits for the entries to be gone, and `Partitions` cuts snapshots too. |
| Any test with nodes: "Address already in use" | Ports were probed, and bound later. | `PortClaims`, which local clusters use, claims them for the process's life. |
| `StoreContractTest`, `StoreRecoveryTest` | One attempt against 2 s, where no answer is legal. | `PatientClient` asks until it has an answer, which must then be right. It counts finding its own unanswered bytes as creating them. `awaitCopies` sets aside the bytes of unanswered uploads, which the store keeps for five minutes. |
| `TransportTest`, `ReplicaTest`, `SuccessionTest`, and all that use `TestGroup.write` | They assumed that no election happens. | `write` gives a successor only the words that had no answer and that it lacks. A query may fail only if its leader was deposed. A handover is told from a time-out. |
| The source's `RecoveryTest` | The lead moved, which ends sessions. | Groups of three have an election time-out of 2 s in tests, and the comparison with capture starts again if the lead moved under it. |

**Runs.** On 32 cores at a load of 50 to 180, the mended tests of consensus and the source's passed 30 times in a row, as did the new `InterruptedSnapshotTest`, `FirstEntryTest` and `AdmissionTest`.
`StoreContractTest`, `StoreRecoveryTest` and `ReplacedNodeTest` passed the last 29 of 30. In the first, at a load of 178, three stores that started side by side in a cold JVM each failed to serve within 60 s.
That looks like starvation, but no log shows it. An earlier series, with Ratis's debug log on, found [a real fault](floor-raised-to-an-uncommitted-log.md), and twice waited in vain for three copies, which led to the change in `awaitCopies`.

**Checked independently** by a tester (a model).

| change | verdict |
|---|---|
| `AppendOrderTest` | It was wrong before, and is as strict: it fails when the other history is not dropped. |
| `TransportTest`, `ReplicaTest`, `SuccessionTest` | By reading, they gave up only the claim that no election happens, which was wrong. |
| `TestGroup.write` | It took any failed append for a change of leader. It now requires that leadership to have ended. It cannot tell a needless resignation from a time-out. |
| `PatientClient` | By reading, every answer must still be right. It gave up only an answer at the first try, which is not promised. |
| `awaitCopies` | It had lost strictness: it deleted orphans itself, so the test of reaping passed on a store that never reaps them. That test now sees each removal first, and fails on such a store. |
| The source's election time-out, `Captured` | By reading, as strict: only an SQL error under a new leader is tried again, never a difference. |

**"All nodes serve"** failed again, in three of three tests, with a cold JVM on a third of a core. The cause was [handshakes that started over](slow-handshakes-start-over.md).
**"Three copies"** did not show again. A wait that ends in vain now prints the nodes' reports.

**That tester's own edits** were read by another (a model), who found them at least as strict. `StoreRecoveryTest` and `TestGroup` only gained checks.
The test of reaping skips its check of the loser's bytes after an unanswered upload, whose bytes the store rightly keeps. `TestGroup`'s new assertion has no race, since a leadership ends before its append fails.

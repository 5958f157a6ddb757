# T1, T3, T4 and T6: tests of the store, source and consensus that failed now and then

| test | cause | change |
|---|---|---|
| `AppendOrderTest.aSnapshotLeavesNoEntry…` | The state machine loads a snapshot while the old log is still being dropped, and the test looked in between. A kill there was [W7](w7-log-misses-its-snapshot.md). Its partition also let snapshots through. | It waits for the entries to be gone, and `Partitions` cuts snapshots too. |
| Any test with nodes: "Address already in use" | Ports were probed, and bound later. | `PortClaims`, which local clusters use, claims them for the process's life. |
| `StoreContractTest`, `StoreRecoveryTest` | One attempt against 2 s, where no answer is legal. | `PatientClient` asks until it has an answer, which must then be right. It counts finding its own unanswered bytes as creating them. `awaitCopies` sets aside the bytes of unanswered uploads, which the store keeps for five minutes. |
| `TransportTest`, `ReplicaTest`, `SuccessionTest`, and all that use `TestGroup.write` | They assumed that no election happens. | `write` gives a successor only the words that had no answer and that it lacks. A query may fail only if its leader was deposed. A handover is told from a time-out. |
| The source's `RecoveryTest` | The lead moved, which ends sessions. | Groups of three have an election time-out of 2 s in tests, and the comparison with capture starts again if the lead moved under it. |


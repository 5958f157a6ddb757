# A check of the fixes for restores, roles and the source

**Done by** a model that wrote none of them, on three cores of a shared machine.

| changed test | judgement |
|---|---|
| `GuardTest`, the event trigger | Eased: it waits for each mark, and its trigger no longer covered the marks. The trigger covers them again, and the first form is back as a known bug. It still fails. |
| `RestoredBucketIT`, 5 s for 30 s | Eased, since a wrong answer could come later. It is 30 s again. |
| `UnreachedServerTest`, the slot | It shows only a standby with a slot and feedback. The rest had become a requirement, though no system breaks a contract. It is a known bug again. |
| The deleted tests of a rare race, a volume's snapshot, a trial promotion and two lost objects | Rightly requirements: nothing that Tidewater can read differs from a sound case. |
| An LSN less one, in the cluster tests | As strict. It names the same commits, and a wait for a proof would hide races. |
| `UnreliableKeysTest`, `AccessRecordTest`, `SourceRolesIT`, `FeedTest`, `AccessStoreTest`, `InstallationTest` | As strict, for the new rules. |

**One regression.** After a crash, [a prepared transaction counted as new](idle-transaction-held-log-without-bound.md). It is fixed.

**As a user.** With roles like Supabase's, `SET ROLE`, `SET LOCAL ROLE` and `set_config('role', …)` to a group give PostgreSQL's answers. A read with `min_position` took 0.9 to 1.6 s with `current_position()`, and 2.0 to 2.4 s with an LSN or a position of the mirror. In an outage the first answers, and the last waits until its time-out.

**The scripts of earlier bugs.** 13 of the 20 on leaks were run, and all held; ten of them without the optimising compiler, to save time. The other seven, and those on losses, promises and harm, were not run to their end.

**A failure.** Beside three other clusters on those cores, `RestoredBucketIT.isNotServedUntilTheNewCopyIsDone` waited 60 s in vain for a refusal, and the next case found the query node not yet listening. Run again alone, and unchanged, all four cases passed. Starvation is the likely cause, but that was not shown.

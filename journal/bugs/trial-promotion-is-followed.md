# A standby that was promoted for a trial passed for the primary's successor

**Found by** a tester (a model) who read [the fix for former primaries](former-primary-is-followed.md).

**How it showed.** With both hosts in the URL, a standby was promoted while the primary ran on, and capture stopped as it should. Then the primary restarted.
In those seconds capture copied everything from the trial. The mirror served its rows, and took the real primary for a former one.

**Cause.** Each resume judged only the hosts that answered, and forgot that two had taken writes side by side.

**Fix.** Capture notes that in the trace of each server but the one that it followed. Such a server is not followed while any host is silent, unless `postgres install` says so.
The note outlasts restarts of capture, and goes when the server is rebuilt as a standby.

**Test.** `HistoryTest.aTrialIsNotFollowedWhileThePrimaryRestarts`.

**Cost.** A real failover that promotes before it stops the old primary looks the same. If capture saw both take writes, it waits until the old one is back as a standby or out of the URL, or for `postgres install`.

**What no rule can tell.** If capture never reaches both at once, it sees a primary that is gone and a successor, as in any failover or restore. That includes one address that is moved to the trial.

**Tried to break it.** A trial was not followed while the primary restarted, and a real failover after it was. One with 3 s of overlap waited for `postgres install`. No copy of a disk was tried.

**A later step.** A server whose promotion lies over 5 s before the last published commit took writes beside its primary, whether or not capture reached it (`Promotion`; `HistoryTest.norIsATrialThatCaptureNeverReachedBesideThePrimary`). A successor whose clock is that far behind also waits for `postgres install` while a host is silent.
If capture read nothing after the promotion, the trial still looks like a failover.

**A requirement.** In that case the bucket and the promoted server are, byte for byte, as after a real failover that lost the primary's last commit. Only a rule under which every failover waits for the operator could tell them apart, and the guard would stop the application meanwhile. So a trial must be out of the URL, and the test that expected otherwise is gone.

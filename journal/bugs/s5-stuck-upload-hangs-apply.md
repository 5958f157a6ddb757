# S5: one stuck upload held apply still, under "Healthy"

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** A store node was paused, or a proxy stopped reading, during a large PUT. Apply waited for good, its heartbeats kept the standby out, and `status` was healthy.

**Cause.** A socket's timeout bounds reads, and not a blocked write or a whole call. Nothing looked at whether the committer's work advanced.

**Fix.**
- `Deadlines` wraps every call of the S3 client, for all roles. An upload that stands still for 10 s (15 s with a single address) is broken off. So is any call that takes
  six times that, plus a second for each 16 kB that it has moved. This bounds hedged requests too.
- `Headway`: when changes wait, and for 30 s no batch advances and no read or write of a data file ends, the committer reports it. Only time in which heartbeats succeed counts, so slow work and a frozen process are no stall.
- A committer whose merges or rounds the store has failed for 60 s, while its heartbeats succeed, gives up the lead. It reports that until some node gets further.
- `Workbench` and `ChangeCompactor` let an `Error` win over an earlier failure that would only be retried.

**Tests.** `DeadlinesTest` (all three cases time out with the deadlines switched off) and `HeadwayTest` (three of four fail on the old `ApplyWorker` and `Workbench`; the fourth guards against false alarms).

**Costs.** Up to 15 s pass before a stuck upload is sent again. The limit is that long because a blocked write resumes only once a third of the socket's buffer is free.
One upload that takes over 30 s, with nothing else moving, is reported as a stall until it ends.

The outside check `stuck-upload-hangs-apply` holds.

**Tried to break it.** [One failure before a long round](long-round-after-one-failure.md) cost the lead. The outside check holds. No other kind of stuck connection was tried.

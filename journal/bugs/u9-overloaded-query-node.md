# U9: an overloaded query node stops following the log

**Found by** a benchmark that offered one node 14,000 panels a second. [Its causes and cures](../many-analysts.md) came before this note. It is open.

**How it shows.** One node had two shared cores, on a machine whose load was 125 to 165. For about a minute, 8,000 `pgbench` clients looked up keys and totals beside a writer.
In three runs a one-row read waited up to 31, 50 and 44 s, the node fell 9 to 18 s behind, and `status` at times got no answer from it. It logged that it could not follow, and recovered by itself, twice while the load went on.

Under 60 clients with rows of 16 kB and three Iceberg clients, a node also fell behind, and refused some reads with `57P03`. With 1,000 clients on 8 shared cores, none of 41,831 lookups failed, and commits showed within 11 s.

**Cause.** Thousands of threads share too few cores, and no single step was found at fault. In two dumps over 3,000 sessions were queued for `Agreement`'s lock. Threads for the store's requests inherit the low priority of a late session that starts them. In one run with the pauses logged, none reached 0.7 s.

**Failed tries.** With no session's priority lowered, the read still waited 27 s, and `status` still went unanswered.

**Why it is open.** The cure would be an event loop with a few workers, and every layer under a session blocks. `query.max_connections` can bound the crowd.

**Test.** `OverloadIT.anOverloadedNodeFollowsTheLog`, a known bug that shows now and then. With its usual 60 clients it has not. With `-Doverload.clients=4000` on one core it did, in one run of one, as a login that timed out. That takes three minutes.

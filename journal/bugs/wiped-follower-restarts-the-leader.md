# A wiped follower's return restarted its leader (open)

**Found by** a check of the promises (a model), with the recorder `fast` and the seed 130104.

**How it showed.** A store node started on an empty disk. A second later its leader logged "Log entry not found: index = 0" and restarted its replica. The store had no leader for about 2 s, and nothing was lost.

**Cause, inferred.** The follower's answer set its next index to 0 after Ratis had decided against a snapshot. `Transport.Sender` takes any entry that it cannot read for a damaged log, even one before the log's start.

There is no test, and no fix has been tried.

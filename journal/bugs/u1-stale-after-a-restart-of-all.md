# U1: `live` is stale after a restart of all nodes on an overloaded machine

**Found by** `tidewater chaos`, whose check `fresh` wants a read at most 30 s old once no fault has been in force for 30 s. It is open.

**How it shows.** Seed 70041160689728 failed it again at `284fef0e`, at a load of 160 to 190 on 32 cores: two reads were 38 s old, half a second past that limit. `status` named the lag, and the other 15 checks passed.

**Cause.** No step stood still. Starting Java took 13 s, the elections 2 s, the source's replay 6 s, its check of history 3 s, capture's takeover 2 s, and the first batch 4 s.
Meanwhile the two query nodes left each other out 16 times in 13 s. Whether that added to it was not shown.

**Why it is open.** Each step needs processor time that the machine lacked, and shortening them is work on speed. The check's limit is unchanged. It has no test of its own, since it needs an overloaded machine.

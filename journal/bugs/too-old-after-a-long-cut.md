# Short reads got `72000` on a node that had been cut off for long (open)

**Found by** a check of the promises (a model), with the recorder `built-in` and the seed 130108.

**How it showed.** With a retention of 12 s, a query node was cut off for 24 s. Within 2 s of its return, four reads of `live` that had lasted 0.5 to 5.4 s got `72000`. No answer was wrong, and it recovered by itself.

**Cause, inferred.** It served before it had caught up with the version log, so its reads named change objects that cleanup had deleted.

There is no test, and no fix has been tried.

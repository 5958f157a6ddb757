# A capture node that was silently cut off from the store gave way late

**Found by** a tester (a model) who dropped the leading capture node's packets to the store.

**How it showed.** The second node took over after 27 s, where the manual said 10 s of failing.

**Cause.** A request to a store with one address times out after 15 s, and the 10 s were counted from then.

**Fix.** `WatchedStore` counts from when the failed request was sent, or from the last success if that is later.

**Test.** `WatchedStoreTest.aRequestThatTimesOutHasFailedSinceItWasSent`, which failed without the fix.

**Cost.** One request that times out, with no success of its kind meanwhile, offers the lease. That can cost a resume.

**That fell short,** since nothing counted before the first time-out. Now a write that has been under way for 10 s counts too, if no request at all has succeeded meanwhile (`aWriteCountsBeforeItTimesOutUnlessSomethingElseIsAnswered`).
So a store that stalls for 10 s can cost a resume, where it took 15 s. A slow upload beside reads that succeed still counts only at its time-out.

**Tried to break it.** A proxy dropped the leading node's requests to the store. It was deposed after about 16 s, and on an overloaded machine the second node took 9 s more to resume.
30 s after the cut had ended, `status` still said that the first node's requests had been failing. By reading, that ends a minute after its last failed write, since a node that stands by writes nothing.

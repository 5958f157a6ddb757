# A source leader of 0.5.0 stops after a newer one has mended the bucket

**Open. Found by** an independent tester (a model), on a rolling upgrade with a lost file.

**How it shows.** The old node keeps the lead and refuses all writes with `57P03`. `status` says that the source came from an old disk. Nothing is lost.

**Cause.** `MirrorIds.cursorAt` changes the history's hash on purpose, so that an old node cannot write under the tables' former ids. Mending does not wait until all source nodes are upgraded.

**Not tried.** Mending could wait for that. It has no test, and only the code shows that upgrading the node ends the outage.

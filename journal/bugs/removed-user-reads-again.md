# A removed user read again, on a node that had lost the store first

**Found by** a tester (a model) who read the fix of [S14](s14-stranded-by-an-outage.md).

**How it showed.** One query node was cut off from the store, and a user was removed. After `query.access_timeout` she got `57P03` there, as promised.
Then the store or the source was paused for everybody, and within 15 s she read rows again. No release had it.

**Cause.** A node renews its trust in the list of users while the log stands still and it is level with its peers. Since S14 a node that lost the store long ago is level too.

**Fix.** Trust is renewed only if the node has heard of no entry more than 5 s after the store last answered its request for the users (`server/Standstill`).
An entry is dated when a peer tells of it, so a node that was one entry behind at an outage serves on.

**Tests.** `SharingTest.anOutageDoesNotRenewGrantsOnANodeThatLostTheStoreFirst` and `AgreedReadsTest.anEntryIsDatedWhenAPeerTellsOfIt…`. Each fails without its part of the fix.

**Cost.** A node that was paused or cut off for over 5 s when the store went away serves only the owner, from `query.access_timeout` until the store returns.

**Tried to break it.** On a real cluster she now stayed out through 30 s with the store paused, and with the source paused. With a timeout of 10 s and no node cut off first, a user read on through an outage of 30 s. Only the fix's author tried this.

**Tried to break it.** The first case ran again on a later build, with the store paused: the removed user stayed out, and in a plain outage a user read on. Nothing new was tried.

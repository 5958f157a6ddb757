# A lost object under `access/` hid users, or undid a revocation

**Found by** a tester (a model) of the operator's tools.

**How it showed.** Without `access/000000000001`, a process that started saw no users. Other losses opened access: a running node never got past a hole, so it kept a user who had been removed, and the loss of the newest object brought that user back for all.

**Cause.** Readers asked only for the number after the one that they knew, and each change was stored once.

**Fix.** Readers list the keys after the one that they know. Each change is stored under two numbers.

**Test.** `AccessStoreTest.noLostObjectHidesAUserOrBringsOneBack`, for each object in turn. It fails without the fix.

**Cost.** A listing in place of a GET, each second and at each login, and a second PUT for each change. The last change by an earlier release has no twin.

**Both lost.** Running nodes kept the change, but a new one did not see it, and the next change took the same numbers, which running nodes then skipped. The listing now begins one key earlier, and a node that misses its newest revision puts it back (`aRunningNodePutsBackBothObjectsOfTheNewestChange`).

**Left at first.** With no query node running, the bucket looks as it did before that change. A copy in the nodes' folders would bring later grants into a bucket that was restored on purpose. Deleting older revisions would turn the same loss into that of all users.

**Tried to break it.** On users that 0.3.0 had stored, with the query nodes upgraded, seven commands added users at once, and then eight removed or added them. None was lost, and of three that added one name, one won. With either twin deleted, also under paused nodes, each revocation held.

**Later: the folder.** A query node keeps the newest list in its folder, with the ids of the revisions before it. If it starts on a bucket whose newest revision is one of those, it stores what both lists allow. So no later grant enters a restored bucket, and a node that returns after further changes undoes none (`AccessStoreTest.aNodesFolderRepeatsLostRevocationsButNoLostGrant`, `anOldFolderUndoesNoLaterChange`).
Putting the whole list back if the logs had not gone back was weighed: cleanup can take the entries that would prove it. Refusing all users would turn each restore into an outage.
If no node saw the change, or the users are changed before one starts, nothing that Tidewater can read differs from before the change. That the store keeps what it acknowledged is therefore a requirement.

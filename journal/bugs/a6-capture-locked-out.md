# A6: any role could lock capture out

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** A role without rights took the advisory lock that is capture's lease. Capture took it for another node, and stood by for good.

**Cause.** Advisory locks have no privileges, and `pg_locks` shows every key, so a secret key would not help.

**Fix.** `PeerLock` has no fixed key. A node locks a random key in a range of 2^32, and holds the lease if it then sees no other session of Tidewater's role, or of a member of it, with a key in that range.
The key of 0.3.0 lies in the range, so a new node stands by for an old one. The other locks that capture waits for are now locks on Tidewater's own tables.

**Test.** `SecondNodeTest.aRoleWithoutRightsCannotKeepCaptureOut`, which failed without the fix. The outside check `capture-locked-out` passes.

**Costs.** A node that stands by reads `pg_locks` about six times a second. A temporary slot as the lease would have needed one more free slot.

**Tried to break it.** A tester (a model) had a role without rights and a reader hold 501 keys of the range, and the reader weak locks on Tidewater's tables. On 18, with the role demoted, capture started and mirrored a new table.

# A locked view stayed readable after its owner lost a privilege

**Found by** the author (a model) of [the fix before it](open-transaction-holds-up-all-views.md), who left it open.

**How it showed.** While a transaction held one of a view's tables exclusively, or had changed the view, a `REVOKE` from its owner did not reach the mirror. No release had it.

**Cause.** Privileges travel with the view's description, which needs those locks.

**Fix.** When capture cannot get them, it sends the heading without a lock. That may be older than a notice that commits before it, so the mirror takes from it only a lost privilege or a new column privilege. The full description follows once the lock is free.

**Test.** `ViewDescriptionTest.aLockedViewStillClosesWithItsOwnersPrivileges`. Before, it waited in vain.

**Cost.** One notice for each look at a view that is both locked and restricted. A view that regains its privilege just as the lock ends can get `42501` until the next look.

**Left.** A regained privilege, a first description and the text in `pg_views` still wait for the lock, and `status` says so.

**Tried to break it.** On 15 and 18, the owner lost a role while the view's table was locked, and while the view was being replaced. The view closed both times, and opened again once the role was back and the lock free.

# A failed block lost its portals, and DEALLOCATE left the isolation level open

**Found by** the generator of `SessionsIT`, on fresh seeds.

**How it showed.** Describing a portal in a failed block got `34000`. `SET TRANSACTION ISOLATION LEVEL` succeeded after `DEALLOCATE`, where PostgreSQL gives `25001`.

**Causes.** Portals were closed at the failure. `DEALLOCATE` did not count as a query.

**Fix.** Named portals give up their rows at the failure, and go when the block ends. `DEALLOCATE` fixes the mode.

**Tests.** `SessionsIT.aPortalCanBeDescribedInItsFailedBlock`, and two lines of `dialogues.txt`.

# Updates failed when the identity's index was dropped with deferred checks to come

**Found by** a tester (a model) who read the fixes of [P1](p1-dropped-identity-index.md) and [P5](p5-ordinary-migrations-fail.md).

**How it showed.** A transaction inserted a row under a deferred foreign key and dropped the index of the table's replica identity. Its next update got `55000`.

**Cause.** PostgreSQL refuses `ALTER TABLE` then, so the new identity was left to capture. Only a table that was just being published left the publication meanwhile.

**Fix.** Any table whose identity cannot be set leaves it, and is unreadable from that commit until capture has copied it again.

**Test.** `ApplicationWinsTest.updatesGoOnIfItsIndexIsDroppedWithDeferredChecksToCome` failed before, on 15 and 18.

**Cost.** That copy.

**Tried to break it.** On 15 and 18, the drop was rolled back to a savepoint, followed by a delete, and done on a partition with more DDL after `SET CONSTRAINTS`. No statement failed, and the mirror equalled the source.

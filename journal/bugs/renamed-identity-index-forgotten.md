# A replica identity was forgotten once its index was renamed

**Found by** a tester (a model) who read the fixes of [P2](p2-full-identity-breaks-others.md) and [P6](p6-uninstall-leaves-things.md).

**How it showed.** The mirror had replaced a table's `REPLICA IDENTITY USING INDEX` with `FULL`, and the index or its constraint was renamed. A later publication with a column list then made the table's updates fail with `42P10`.
By reading, `uninstall` gave such a table `DEFAULT`, under which any publication of it refuses updates.

**Cause.** The note held only the index's name.

**Fix.** It holds the index's columns too, and those count for more. The oid would not do, since `REINDEX CONCURRENTLY` changes it.

**Test.** `ApplicationWinsTest.anIdentitysIndexIsKnownUnderANewName` failed before at the update, on 15 and 18.

**Cost.** If the index is dropped, another unique one on the same columns becomes the identity.

**Tried to break it.** On 15 and 18, the index had `INCLUDE`, was renamed and rebuilt by a change of type, a column of it was renamed, and another index took its old name. A later column list gave the table the right index back, and its updates worked.

# A relation stopped hiding its namesake for a while

**Found by** a model that read capture's code.

**How it showed.** A materialized view was created with the name of a table in another schema. From that commit the mirror knew that it hides the table, then forgot that, and learned it again. In between, a bare name could read the table that the source would not.

**Cause.** The notice added the name to `names`, and had capture announce that list again. Capture announced the one that it had last read, which could be from before the commit. It rests between looks for 20 times as long as one takes.

**Fix.** The notice names its transaction, and the name stays under `new_names.XID` until a look that began after that transaction's end has been announced. Routines worked so already, and both now share `WriterLists`.

**Test.** `UnusualDatabasesTest.anOlderLookAtTheNamesDoesNotUndoThat`, which failed on 15 and 18 without the fix.

**Cost.** After such DDL, the next look at the names does not rest first.

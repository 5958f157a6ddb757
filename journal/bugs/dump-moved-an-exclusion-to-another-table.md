# After a move by dump, unrelated tables left the mirror

**Found by** a tester (a model) who loaded a dump into a fresh server and ran `up`.

**How it showed.** Four of 30 tables got `42P01`, and `status` listed them as withheld. Each had the oid that an excluded table had had on the old server.

**Cause.** A dump brings the database's record of exclusions along, which is kept by oid. It was brought up to date, under the new tables' names, before capture matched it by name.

**Fix.** In a restored copy, each entry first moves to the table of its name.

**Test.** `LastingExclusionsTest.aTableThatADumpGivesTheOidOfAnExcludedOneIsMirrored` failed before. It plants the clash of oids, which the tester's script brings about on two servers.

**Cost.** An entry whose name no table has stays with its oid, which can still withhold a stranger. `source.allow_tables` lets that through.

**Since closed by [the allow list](../allow-list.md).** A tester (a model) renamed an excluded table between `down` and the dump, and it was published, as it was before this fix. The record has neither its oid nor its name, and a remembered table has no note for the dump to carry. `LastingExclusionsTest.aTableThatIsRenamedBetweenDownAndADumpStaysOut` is marked `@KnownBug`. No fix was tried. One would write the note when such a table is renamed.

# After an upgrade from 0.2.0, a second resume copied every table on top of its rows

**Found by** a tester (a model) who upgraded a cluster that had a backlog. By reading, 0.3.0 had it too.

**How it showed.** A table of 1,000 rows had 2,000, with no error, until the comparison after the upgrade reached it. One update of a table without a key was enough to cause the resume.

**Cause.** Release 0.2.0 noted in its bookmark which tables were copied, where later ones note it in the catalog. New bookmarks went on naming the old catalog until something changed it, so the next resume took every table for uncopied.

**Fix.** The first commit after such a bookmark stores the catalog anew.

**Test.** `UpgradeTest.noNewBookmarkNamesACatalogOfTheSecondRelease`. The fix has no cost.

**Tried to break it.** It was only read. The reader noted that the test checks the cause, and no longer that nothing is copied.

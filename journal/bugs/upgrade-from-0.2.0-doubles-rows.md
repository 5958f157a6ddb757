# After an upgrade from 0.2.0, a second resume copied every table on top of its rows

**Found by** a tester (a model) who upgraded a cluster that had a backlog. By reading, 0.3.0 had it too.

**How it showed.** A table of 1,000 rows had 2,000, with no error, until the comparison after the upgrade reached it. One update of a table without a key was enough to cause the resume.

**Cause.** Release 0.2.0 noted in its bookmark which tables were copied, where later ones note it in the catalog. New bookmarks went on naming the old catalog until something changed it, so the next resume took every table for uncopied.

**Fix.** The first commit after such a bookmark stores the catalog anew.

**Test.** `UpgradeTest.noNewBookmarkNamesACatalogOfTheSecondRelease`. The fix has no cost.

**A new tester (a model) tried the code at `8cc60f23`.** An upgrade from 0.2.0 under 32,000 commits, with a delete in a table without a key and three kills of capture, doubled no row. Nor did one from 0.3.0.

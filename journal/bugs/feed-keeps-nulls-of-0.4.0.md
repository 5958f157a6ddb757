# A feed keeps nulls that 0.4.0 stored

[Such a null now gets an error](holds-and-first-copies-are-gaps.md).

**Found by** a tester (a model) of the clients, as [the feed's blanked values](widening-blanked-the-feed.md).

**How it shows.** Entries from before a change of type show null in that column, if 0.4.0 merged them into newer files.

**Why no fix is possible.** The values are gone, and such a null has the same bytes as a true one. Neither the position of the change nor that of the upgrade was stored, so no entry can be told to be in doubt.
Refusing every null of a column that was ever retyped would stop right readers for good. The entries expire within `changes.retention`.

**Test.** None: a stored file cannot show the difference.

# An edited file of text search goes unseen by a plain role

**Found by** a model that read how the companion is compared with the source. **It is open.**

**How it shows.** If capture's role may not read the server's files, the companion answers by its own `unaccent.rules` and stop words, though the source's were edited.

**Considered, and not built.** Asking the source's dictionaries about sample words cannot find a stop word that was added. A backend also keeps a dictionary once it has loaded it, and a broken file would fail capture's look at the settings.

**Test.** `CompanionBesideAnotherServerIT.anEditedFileShowsToARoleThatMayNotReadIt` is marked as expected to fail.

# An edited file of text search goes unseen by a plain role

**Found by** a model that read how the companion is compared with the source. **It is fixed for `unaccent`'s single characters, and open for the rest.**

**How it showed.** If capture's role may not read the server's files, the companion answered by its own `unaccent.rules` and stop words, though the source's were edited.

**Fix.** Such a role asks `unaccent` about every character up to U+1FFFF, and the companion compares the digest with its own. A session reads the rules only once, so `EquipmentWatch` asks on a new connection. A failure keeps the last answer, and stops nothing.

**Test.** `EditedRulesTest`.

**Cost.** One short connection a minute, only for such a role in a database with `unaccent`. An edit shows that late. In EUC encodings, where `chr` ends at 127, only ASCII is asked about.

**What cannot be told.** A dictionary answers only about the word that it is given, and nothing lists its words. For any set of probes, a stop word or a longer rule outside that set changes no answer. Refusing text search whenever the files are unknown would refuse it on every managed server, where nobody can edit them.
`CompanionBesideAnotherServerIT.anEditedFileShowsToARoleThatMayNotReadIt` is marked as expected to fail.

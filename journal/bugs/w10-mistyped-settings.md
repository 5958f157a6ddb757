# W10: a slip in a setting cost the slot, or a table's feed

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** With a mistyped `store.url`, `up` dropped the slot that held unread commits, began a second mirror and exited 0. With a mistyped `source.tables`
the table left the mirror with its feed. `user add` wrote into the prefix of another mirror.

**Cause.** Capture took an empty metalog for a first start. Only exclusions had to match something. The list of users does not name its mirror.

**Fix.**
- Capture writes `postgres/claim/<mirror>` before its first slot. A store with neither that nor a metalog may not replace a slot (`SlotClaim`). A first start that crashed after making the slot has the claim, and goes on.
- `up` makes the same test before it starts any node, and refuses another mirror's prefix with either source. `user` commands first read the metalog's head, which names its mirror.
- Once any table is published, a new pattern of `source.tables` must match a table, and the list may not be empty (`IncludedTables`). `up`, `postgres install` and capture all refuse it.

**Tests.** `MistypedSettingsTest` and `PostgresIT.assertSlipsAreRefused`. Without the fix each failed at its first refusal, so their later ones were only seen to pass.
The outside checks `wrong-prefix-drops-the-slot` and `mistyped-table-list-empties-the-mirror` pass.

**Costs.** A store that is really lost now takes `postgres uninstall` and `postgres install`. So does a mirror of 0.3.0 that made its slot and never wrote an entry.
A running mirror cannot be given the name of a table that does not exist yet. Leaving a table out of a list whose patterns all match still removes it, as documented.
A prefix that holds an older state of the same mirror is taken for a restored bucket, and leads to a new copy.

**Tried to break it.** A tester (a model) gave a running mirror a mistyped table, a mistyped schema, one bad pattern beside a good one, and an empty list. `up` refused each, and the table stayed. `store.url` was tried only by the outside check.

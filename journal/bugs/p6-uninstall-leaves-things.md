# P6: `uninstall` did not undo everything

**Found by** the search of 0.3.0, by models that read and ran it.

| how it showed | cause | fix | test |
|---|---|---|---|
| Two first `up`s in one folder installed two mirrors, and the folder knew one. | The later file replaced the earlier. | The first file is linked into place, which only one can do. The other `up` goes on with that cluster. | `FirstUpTest` |
| A table that moved to a schema out of reach stayed published, and its updates failed once it lost its key. | It could not be named in `DROP TABLE`. | `SET TABLE` names all the others. That locks them, so it is left to capture unless updates would fail. | `ApplicationWinsTest.aTableThatLeavesTheRolesReachIsLetGoOrNamed` |
| A table of a new owner kept `REPLICA IDENTITY FULL`, though `uninstall` said otherwise. | The role may no longer alter it. | `uninstall` prints the statement for its owner. | The same. |

Both tests failed before.

The outside checks `two-first-ups` and `tables-that-left-its-reach` hold.

**Tried to break it.** A tester (a model) found that [a renamed index](renamed-identity-index-forgotten.md) was forgotten. `uninstall` now gives it back, also after an upgrade from 0.3.0. Two first `up`s were tried only by the outside check.

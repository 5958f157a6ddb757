# C6: small requests ended the built-in source

**Found by** the search of 0.3.0, by models that read and ran it.

| request | cause | fix |
|---|---|---|
| Many `ADD COLUMN`s in one transaction | Each was logged with all the table's earlier layouts, and counted as 200 bytes. | Changes are logged without layouts, and count what they take. One statement adds one layout. |
| Many large tables, or versions of one | Nothing bounded the catalog, which every node holds, or the versions that capture holds for open transactions. | `CatalogBudget` gives each a sixteenth of the heap, and refuses more with `53200`. Dropping needs no room in the catalog. |
| Much DDL while the store is away | Definitions did not count toward a batch. | 2 MB of them end one. |
| Updates of long keys | `KeyMoves` counted moves. | Open transactions share a thirty-second of the heap, and recent ones another. A statement that needs a forgotten move gets `40001`, as before. |
| Many prepared `SELECT *` of a wide table | Each was weighed by its text. | Its columns count too. |
| `SELECT *, *, …` | No limit. | `54011` past 1,664 outputs, as in PostgreSQL. |

From reading, and without a test: the cache of plans now weighs a table's columns, and an upsert asks for the memory of the keys that it remembers.

**Tests.** `SmallHeapTest` runs a source with a heap of 256 MB, and `CaptureTest.definitionsOfWideTablesEndABatch`. Both fail without the fixes. The outside check `source-out-of-memory` holds.

**Cost.** A heap of 1 GB holds about 15,000 tables of 20 columns.

**Tried to break it.** Columns were added, dropped and retyped within one statement and one transaction, across restarts, and the rows equalled PostgreSQL's. No new way to fill the heap was tried. The outside check holds.

# A lost catalog object went unnoticed, and then stopped capture for good

**Found by** a tester (a model) who reran the outside check of W26.

**How it showed.** The check's restore left the bucket without `postgres/catalog/…`, and after the restart capture said that the store lacks it.
A running capture never reads that object, so its loss is under "Healthy" until the next restart, when nothing has its contents any more.

**Cause.** `Inventory` looks only for the tables' files.

**Fix.** Capture lists its catalogs every 10 s, and writes the published one again from memory if it is missing.

**Test.** `CatalogStoreTest`, which fails without the fix.

**Cost.** One listing every 10 s.

**Left.** An object that is lost while no capture runs, or that is damaged, must come from a backup, and `status` names it. A new copy cannot do without it: it holds the next table id, on which grants rest, and what was withheld.

**Tried to break it.** On 15 and 18, the catalogs were deleted under a running capture. One came back, and capture resumed after a restart.

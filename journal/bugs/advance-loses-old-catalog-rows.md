# Advancing the slot let vacuum take what decoding needed

**Found by** an independent tester (a model), in PostgreSQL's release history.

**How it showed.** On 16.8, a transaction wrote an enum's label, an older one renamed it, and the slot was advanced. After a vacuum of `pg_enum`, the first one's row was decoded under a catalog that it had not seen.

**Cause.** Before 15.13, 16.9 and 17.5, `pg_replication_slot_advance` builds no snapshots, and so raises `catalog_xmin` past what open transactions need.

**Fix.** On those releases `OwnSlot` moves the mirror's slot by decoding. Decoding confirms the end of a record, which may lie past the place that it was given, and capture would take that for a moved slot. So it is asked to stop one page header earlier.

**Test.** `OwnSlotTest`. With a plain advance it fails on 16.8. The releases that the suite installs lack the fault, so there it only shows that both ways work.

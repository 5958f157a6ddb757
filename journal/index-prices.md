# Pricing indexes

At 20 billion rows the mirror began a second copy of all line items, 300 GB sorted by `sku`, and spent 25 to 50 cores on it for the rest of the run. Every query that names a SKU also names a tenant.
The index on `tracking_code`, which two thirds of the analysts' bytes need, came late. The causes were found by reading, and not in that run's logs.

| cause | change |
|---|---|
| A table without the tenant's column took its other filters for searches of its own. | A statement that has a tenant in any table asks for no other index. |
| The minute for which such searches had to last is far shorter than the build that would end them. | A table of over 64M rows builds one index at a time, and scans during a build count for nothing. |
| Three searches in an hour bought any index. | Scans must have cost as much as the build. |
| Only `=` and lists of up to 64 values asked for an index. The analysts search by prefix, and by a join's values. | Both ask. A top-N by the searched column no longer counts as a short scan. |

**The price** is counted in scans of the whole table: four, and one for every 4 bytes of an entry. That is from about 1 µs to build an entry of 16 bytes, against 60 to 150 ns to scan a row, and was not tuned.
Paying for scans until they equal the build costs at most twice the best choice. A forecast of the searches would need no such wait, but a wrong one is what this run suffered from.
Upkeep has no price of its own. Instead scans count half after six hours, so a trickle buys nothing.

A column that has been searched for 32 different values pays at once, since each was a scan. Small tables keep the old rule: their build takes less time than the wait.

An index by tenant serves no ranges, and one column has one index. So a prefix asks only for a column whose values are nearly unique.

`IndexIT` shows on 1.2M rows that a prefix and a join each get their index and use it. On `bench portal --model 128`, the tenants' three indexes were defined in the first 20 s and that on `tracking_code` after 58 s, and none on `sku`.
Only line items are large there. None of this has run at the full size.

# Rows were lost under keys that the mirror could not rely on

**Found by** two independent testers (models), one on the core and one on encodings.

| key | how it showed | fix |
|---|---|---|
| Text in `EUC_JP`, which has two codes for `№` and 22 other characters | Two keys became one in UTF-8, so deleting one row removed both. | In the three encodings with such twins, a key with text does not count. |
| Deferrable in one partition only | Swapping two keys lost a row. Under the default identity, the application's updates failed. | The table is left out, and named. |
| A partition's own, beside a unique one that serves its table (15) | Each write had the table copied again. | That partition gets `REPLICA IDENTITY FULL`. |

**Cause.** Only the root's constraint was judged, and conversion was taken to be one to one.

**Test.** Each case of `UnreliableKeysTest` fails without its fix.

**Not chosen.** Treating the second table as one without a key would look at every partition each time the key is asked for, which is once or more for each partition.

**Cost.** In those encodings, tables with text keys are copied once at the upgrade, and cost what any table without a key does.

**Left.** `=` and `DISTINCT` still take the twins for one character.

**Later.** Readers were told that the table with a deferrable partition did not exist. It now counts as one without a key. `key` reads the partitions' constraints, and the loops over partitions ask for it once, where they had asked for each. The attachment locks only its own partition, so capture gives the others `REPLICA IDENTITY FULL`; an update that comes before that has the table copied again.
The mirror also lists every table and partition that is left out with its reason, but for excluded ones, whose names are not to be told (`OrdinaryTablesTest`). That list is polled, so for a moment the table still "does not exist".

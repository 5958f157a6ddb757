# W25: a query node answers from another mirror's rows

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** A query node that started on a folder which had served another mirror gave that mirror's values, with no error.

**Cause.** The disk cache knew a file by its object's name, its lengths and its bounds. Names are counters, so another mirror uses them again, and so does a bucket that was restored.
The mirror's id in the key would have mended only the first.

**Fix.** A block's identity includes a random id for the history that it is from. Beside the cache, `Provenance` holds that id, the last block that it speaks for,
and the newest entry of each log. It is rewritten every few seconds and at a stop. At a start the blocks are kept only if the store holds those very entries, whose ids are random.

The siblings in a running node's memory no longer outlive a reload of the logs either: the cache of delete vectors, and reused answers.

**Tests.** `ReusedFolderTest` starts a node on the folder of another history with the same mirror id and names. It failed with the proof switched off.
`CachedBytesTest` covers blocks written after the last note. The two siblings have no test of their own.

The outside check `cache-from-another-mirror` holds. At first it could not copy the folder, because a stopped node left its worker's sockets there; it now removes them.

**Costs.** A start takes two more requests. The cache starts empty once after the upgrade, and whenever cleanup has taken those entries, which is after `tables.retention` away.
A crash loses the blocks of its last few seconds.

**Options that lost.** A checksum of the contents in each file's description needs a new stored format, and says nothing of older files. An object's ETag costs a listing for each file.

**Left as it is.** The process for shares keeps a file's index and keys for up to 20 s after their last use, by name. A restore would have to reuse that name within this time.

**Tried to break it.** The outside check held again. A shape's checkpoint had [the same fault](checkpoint-of-a-lost-history.md). The process for shares was not tried across a restore.

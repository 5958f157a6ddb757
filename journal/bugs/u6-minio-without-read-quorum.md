# U6: MinIO can ignore `If-None-Match` without a read quorum

**Found by** the search of 0.3.0, by models that read and ran it.

**Only read.** MinIO's [report](https://github.com/minio/minio/issues/21603) confirms it, and its [fix](https://github.com/minio/minio/pull/21653) was opened on 22 October 2025 and merged. Fencing rests on that condition, and no client can make up for a store that overwrites.
The tests use MinIO on one drive, where no quorum applies, and the fault was not reproduced.

**Done.** `docs/guides/deployment.md` names the fix that a MinIO on several drives needs. `up` cannot test for it.

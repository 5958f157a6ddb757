# C10: capture's native heap was corrupted once

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** Once in about 45 first starts, capture ended with `malloc(): unsorted double linked list corrupted`, just after a copy of 1M rows on PostgreSQL 18.

**The cause was not found, and nothing was changed for it.** It did not show again. Capture resumes from the metalog after such an end.

**What was read.** These are all of capture's uses of native memory.

| use | why a close cannot free it under a user |
|---|---|
| RocksDB's handle, options and write options | Only `LocalStore.use` hands them out, under a read lock. `close` takes the write lock, and a later use throws. So a reader that outlives `Workshop.close` reaches no native code. The database is closed before its options, filter and merge operator. |
| Iterators, slices and write batches (`JournaledMap`, `GivenKeys`) | Each is made and closed inside one `use`, iterators before the options and bounds that they point to. None escapes. |
| Zstandard's contexts (`Compression`) | A thread takes one from a queue, and closes only one that it could not give back. |
| ICU's collators (`SystemIcuOrder`) | One is closed only if it was never shared. The libraries stay loaded, and a sort key's array has the size that is passed with it. |
| glibc's locales (`LibcTables`) | They are never freed, and only read. |

**What was run,** both under glibc's checking allocator (`libc_malloc_debug`, `MALLOC_CHECK_=3`, `MALLOC_PERTURB_=165`), and neither failed:

- 1,384 closes of a temporary `LocalStore` while four threads merged into it, each after gets, puts and a range delete. All 5,536 late writers were refused.
- 60 new capture processes, each copying 1M rows with ascending keys, an ICU and a libc collation, and 200,000 rows with random keys, from PostgreSQL 18. These were new copies after `postgres install`, in one folder.
  A fault of one in 45 would pass 60 runs about one time in four.

A second reading, which took in the callers of ICU, glibc and Zstandard, found nothing either. Further runs closed a temporary `LocalStore` just after a range delete, while its four writers' threads ended. In about half, a flush or compaction was under way.

| under | closes | faults |
|---|---|---|
| glibc's checking allocator | 983 | none |
| AddressSanitizer's allocator, with RocksDB not instrumented | 687 | none |
| Valgrind's memcheck, which also sees a use after free that does no harm | 78 | none in RocksDB |

It is not of the kind that [ended a query node](time-out-within-a-class-initializer.md), which involved no native code.

**Not ruled out.** A fault inside RocksDB, such as in `unordered_write`, which only the temporary stores use, or in the JVM. A core dump of the next case would tell.

# S16: an empty "folder" object stopped capture and apply

**Found by** the search of 0.3.0, by models that read and ran it.

**Cause.** Listings of floors, pins, slots and users parsed every key under their prefix as a number. `up` also took `metalog/` for a mirror.

**Fix.** They all list through `Listing`, which passes over keys of another form and pages on past them.

**Test.** `ChainTest.keysOfOtherProgramsArePassedOver`, with folders as S3's console and Hadoop write them, and a hidden file. It fails without the filter.

The outside check `folder-marker-stops-mirror` holds.

**Tried to break it.** 27 prefixes each got a folder object, a `_$folder$`, a `.DS_Store` and a stray file. Updates, `user add`, `index create`, a restart on empty folders and `verify` all worked, and `status` stayed healthy. The outside check holds.

# `postgres uninstall` forgot what was withheld while capture was down

**Found by** a tester (a model) who ran `down`, a migration, `uninstall`, `install` and `up`.

**How it showed.** `live` served an excluded column whose table had been rebuilt before it was renamed, and a new partition that had been detached from an excluded table.

**Cause.** Only a running capture carries the database's record into the bucket. `uninstall` dropped the only copy.

**Fix.** `uninstall` first saves the record as `withheld.json` in the cluster's folder. `install` gives it back in its own transaction, and deletes the file. The bucket would not do, since an emergency may be that it is away.

**Test.** `InstallIT.whatWasWithheldWhileCaptureWasDownOutlastsAnUninstall` failed before.

**Cost.** With exclusions, `uninstall` fails if it cannot write to the folder. Dropping the slot still frees writes. An `install` from another folder has only the bucket's record.

**The try to break it.** A tester (a model) interrupted `uninstall` and ran `up`, which ignored the file and published both. `up` now refuses while the file and the installation both exist, and names `postgres install`. `InstallIT.upRefusesAfterAnUninstallThatDidNotEnd` covers that. It was not run without the change, which has had no independent try. [Capture itself](capture-ran-after-half-an-uninstall.md) came to refuse too.

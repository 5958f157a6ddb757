# `up` failed after an uninstall that was ended in its last wait

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The command had said that `up` would resume the mirror, but capture stayed stopped until `postgres install`.

**Cause.** The event triggers were gone by then, and capture leaves those alone that someone has dropped.

**Fix.** It installs them again if the schema bears the mark of an uninstall. With exclusions, `postgres install` [is needed on purpose](capture-ran-after-half-an-uninstall.md), and the command now says so.

**Test.** `InstallationTest.captureResumesAfterAnUninstallThatEndedInItsLastWait`.

# Capture ran after half an uninstall, and could publish what had been withheld

**Found by** an independent tester (a model), reading what [an earlier fix](uninstall-forgot-what-was-withheld.md) had left.

**Cause.** Only `up` looked for the file that an uninstall leaves. `start`, or a node on another host, installed everything again without that record.

**Fix.** The transaction that begins an uninstall marks the schema. While it has that mark, capture with any exclusion refuses to resume, and names `postgres install`.

**Test.** `InstallationTest.captureMirrorsNothingAfterAnUninstallThatDidNotEnd` fails without it.

**Tried to break it.** A second tester (a model) found that `postgres install` then refused the unchanged file as an old one, if it had any allowance. The empty choice that an uninstall records had passed for a later one. The test now installs too.

# A role's setting without a form in UTF-8 gave way to the database's

**Found by** an independent tester (a model), on encodings.

**How it showed.** In `SQL_ASCII`, a branch whose regions had a Latin-1 letter read head office's rows.

**Cause.** The record left such a setting out.

**Fix.** It is recorded as unreadable, and reading it fails with `0A000` until the session sets it.

**Test.** `AccessRecordTest.aRolesSettingWithoutAFormInUtf8DoesNotGiveWayToTheDatabases`.

**Cost.** None.

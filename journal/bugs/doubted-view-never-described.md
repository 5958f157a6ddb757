# DDL that changed nothing left views unreadable until capture restarted

**Found by** the model that [checked the promises](../promise-checks.md).

**How it showed.** After `ALTER TYPE mood ADD VALUE IF NOT EXISTS 'renamed'`, the views that name the type kept giving `55000`. No release had it.

**Cause.** The trigger took their definitions away, and capture printed a view again only when its fingerprint changed.

**Fix.** Every notice that leaves a view without a definition makes capture print it. A view that is too large for a notice had no definition either, and so gave `55000` for good. It now has one without a text, and gets `0A000` with the reason.

**Test.** `ViewDescriptionTest.aViewIsDescribedAgainAfterDdlThatChangedNothing`, which failed before.

**Tried to break it.** After `ADD VALUE IF NOT EXISTS`, a label renamed and back in one transaction, an unchanged view replaced under `REPEATABLE READ`, and a column added and dropped again, both views gave PostgreSQL's rows 4 s later.

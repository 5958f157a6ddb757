# A standby of 0.5.0 could not take over during the upgrade

**Found by** an independent tester (a model), on upgrades.

**How it showed.** The upgraded capture node died with an `ADD COLUMN` unread. Its standby, still on 0.5.0, failed every second with `Unrecognized field "unlogged"`. All tables stood still until an upgraded node ran. Nothing was lost.

**Cause.** Notices have gained three fields, and 0.5.0 refuses any that it does not know: `unlogged` in each description, `was_unwatched` for each table that joins the publication, and `left` for DDL on a materialized view.

**Fix.** The first two are written only when true. A missing one already read as false, so plain DDL gives notices that both releases read alike. The guide now upgrades capture's standbys first.

**Still open.** In the other order, 0.5.0 still stops at DDL on an unlogged table or a materialized view, and at an existing table that joins the publication.
Those fields keep this release from missing changes, so they cannot be left out. Carrying them in fields that 0.5.0 ignores was not tried: it would go on without what they say, and stopping is safer.

**Tests.** `UpgradeTest.theNoticesOfPlainDdlHaveNoFieldThatTheFifthReleaseLacks`, and for the rest the known bug `noNoticeHasAFieldThatTheFifthReleaseLacks`. The tester's script passes against the real 0.5.0.

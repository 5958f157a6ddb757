# The audit took a new exclusion for damage

**How it showed.** At a load of about 150, `LastingExclusionsTest.aNodeThatStoodByWithOlderSettingsDoesNotLiftAnExclusion` failed twice, since the audit had found a difference. It was a false alarm. Its cost is a needless copy of the table, which is closed meanwhile.

**Cause.** The audit starts once the log says that every table has been described. A capture node that stops soon after its start leaves that word in the log, and the next one took it for its own. If that one had a new exclusion, and needed over a second to describe the table again, the audit saw a column that the mirror had and the source's description lacked.

**Fix.** Differences in the catalog count only if the mirror's tables were described under the database's present choice. Rows are compared as before.
Waiting for the node's own word would not cover `postgres install` with a new choice beside a capture node that it cannot restart.

**Test.** `AuditTest.aNewExclusionIsNotTakenForDamage` holds the descriptions back with open DDL. Without the fix it fails on both versions, with the same message.

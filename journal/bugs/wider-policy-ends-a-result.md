# A wider policy ends an open result

**Found by** a model, and listed as a known issue. **It is open.** It costs an error, and shows nothing. In 89 runs of five short queries beside 30 changes of their policy, none failed.

**How it shows.** A cursor gets `42501` after an `ALTER POLICY` that takes no row away. PostgreSQL lets it finish.

**Cause.** `QueryRunner` asks whether the new rules give the same translation, and cannot tell a wider rule from a stricter one.

**Test.** `SourceRolesIT.aResultOutlastsAChangeOfPolicyThatTakesNoRowAway` is marked as expected to fail.

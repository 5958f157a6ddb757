# A policy took another label of an enum

**Found by** an independent tester (a model), on row security.

**How it showed.** After `internal` and `public` were renamed in a chain, `level = 'public'` let the internal rows through at earlier positions, and for a moment in `live`.

**Cause.** The newest text met the position's labels, and `ALTER TYPE` announced no change of access.

**Fix.** Any `ALTER` does. A text whose labels have changed is never used again, even while a lock keeps the new one from being printed. Earlier positions go by [the rule for earlier positions](old-definitions-stayed-open.md).

**Test.** `MigratedRulesIT`, by `SWAP_LABELS`, `RENAME_A_LABEL` and `ADD_A_LABEL`.

**Cost.** After a rename of any label, earlier positions hold back the reads whose rules test that enum.

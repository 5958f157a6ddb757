# A function with `SET` could not read a setting by a computed name

**Found by** an independent tester (a model), on [the fix for functions' own settings](function-settings-were-dropped.md).

**How it showed.** A helper with `SET search_path` that passed its argument to `current_setting` gave `0A000`.

**Cause.** Any name that was no constant was taken to be one that the function sets.

**Fix.** The name is checked when it is known: by the statement's scope, and by the companion's `current_setting`.

**Tests.** `PolicyHelpersIT.aHelperWithItsOwnPathReadsASettingByAComputedName`, and `told` in `CompanionIT`'s scripts.

**Cost.** None.

# A policy with a JSON path is refused

**Found by** a model, and listed as a known issue. **It is open,** and no fix has been tried.

**How it shows.** Reads of its table get `0A000`.

**Cause.** A policy must be translated, and JSON paths have no translation.

**Test.** `PolicyHelpersIT.aPolicyMayUseAJsonPath` is marked as expected to fail.

# Four rare kinds of function differed from the source's

**Found by** an independent tester (a model), on an application's functions. Two are fixed, one in part, and one is open.

| function | how it showed | cause | now |
|---|---|---|---|
| Returns a `refcursor` | `FETCH` got `34000`. | The cursor ended with the companion's transaction. | `0A000` |
| Returns a domain with a collation | Its rows sorted by the default one. | A result has only the type under its domain. | `0A000` |
| Has a variable of a domain column's `%TYPE` | A validator said true for a bad value. | The companion's column has only the type under the domain. | `0A000` if the function has a handler |
| Has a `RETURN` body that calls into a schema without `USAGE`, and is called from PL/pgSQL | `42501` | The companion asks for the schema though the name was bound. | Open. No fix was tried. `CompanionIT.aBoundCallNeedsNoRightOnItsSchema` is marked as expected to fail. |

**Test.** `CompanionIT.aFunctionThatWouldDifferIsRefused`, whose three cases failed before.

**Still open.** Without a handler, such a variable takes a value that the source would refuse. Declining every such function would refuse many that answer rightly. Giving the column its domain would test stored rows again, which a check on the time can fail. `CompanionIT.aVariableOfAColumnsTypeHasItsDomainsChecks` is marked as expected to fail.

**Failed try.** The domain's name was put in the place of `table.column%TYPE`. An independent tester (a model) showed that reading the column into such a variable then failed where the source answers: for an outer join's null, a row older than a `NOT VALID` check, or a check on the time. Under a caller's handler that was a wrong answer in plain use, so it was taken out. A `%ROWTYPE` variable lacks the domains too: `CompanionIT.aRowOfATableHasItsDomainsChecks`.

**Cost.** None.

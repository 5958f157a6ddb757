# Four rare kinds of function differed from the source's

**Found by** an independent tester (a model), on an application's functions. Three are fixed, and one is open.

| function | how it showed | cause | now |
|---|---|---|---|
| Returns a `refcursor` | `FETCH` got `34000`. | The cursor ended with the companion's transaction. | `0A000` |
| Returns a domain with a collation | Its rows sorted by the default one. | A result has only the type under its domain. | `0A000` |
| Has a variable of a domain column's `%TYPE` | A validator said true for a bad value. | The companion's column has only the type under the domain. | `0A000` if the function has a handler, and otherwise [fixed](variable-lacked-its-columns-domain.md) |
| Has a `RETURN` body that calls into a schema without `USAGE`, and is called from PL/pgSQL | `42501` | The companion asks for the schema though the name was bound. | Open. No fix was tried. `CompanionIT.aBoundCallNeedsNoRightOnItsSchema` is marked as expected to fail. |

**Test.** `CompanionIT.aFunctionThatWouldDifferIsRefused`, whose three cases failed before.

**Cost.** None.

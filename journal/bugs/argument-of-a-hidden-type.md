# A stored `regprocedure` drops the schema of a hidden argument type

**Found by** a tester (a model) who read the fix of overloaded names, `4b12a631`, which caused it. It is open.

**How it shows.** `h(s1.e)` prints as `h(e)` where `public.e` comes first on the path, and no column has either type.

**Cause, by reading.** Arguments are now shortened unless they are known to be hidden, and the mirror knows only the types of columns. Before, they were never shortened, which was wrong for every visible type, so that fix stays.

**Test.** `RareFormsIT.soDoesTheTypeOfAnArgument` is marked `@KnownBug`. No fix was tried. One would list the namesakes of types too.

# Some spellings of `SET UNLOGGED` failed

**Found by** a tester (a model) who read the fix of [P5](p5-ordinary-migrations-fail.md).

**How it showed.** `55000`, since the table was still published, for `…,SET UNLOGGED`, `public . t`, `shop.public.t`, `TABLE"t"SET` and `ONLY (t)`.

**Cause.** The search of the statement's text wanted a space around each word, and a name of at most two parts.

**Fix.** It asks for the ends of words, and takes every form of a table's name.

**Test.** `ApplicationWinsTest.aTableCanBeUnloggedHoweverThatIsSpelled` failed before at its first spelling, on 15 and 18. Each failed with the programs themselves.

**Left.** A comment within a comment that holds a semicolon still hides the statement, which then fails and changes nothing.

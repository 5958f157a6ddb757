# Some spellings of `SET UNLOGGED` failed

**Found by** a tester (a model) who read the fix of [P5](p5-ordinary-migrations-fail.md).

**How it showed.** `55000`, since the table was still published, for `…,SET UNLOGGED`, `public . t`, `shop.public.t`, `TABLE"t"SET` and `ONLY (t)`.

**Cause.** The search of the statement's text wanted a space around each word, and a name of at most two parts.

**Fix.** It asks for the ends of words, and takes every form of a table's name.

**Test.** `ApplicationWinsTest.aTableCanBeUnloggedHoweverThatIsSpelled` failed before at its first spelling, on 15 and 18. Each failed with the programs themselves.

**Tried to break it.** On 18, a semicolon in a comment within a comment still hid the statement, and so did one in a string, as in `SET DEFAULT ';', SET UNLOGGED`. The search now follows comments eight deep, and is also made without strings.
An unquoted name outside ASCII was missed too, unless the database's locale took its characters for letters. Now any such character counts.
The test has these spellings, and failed without each of the two changes. A semicolon in a quoted name, an `E''` string or between dollar quotes hid it too. The search now passes over those, and the test failed before that. By reading, one in dollar quotes within dollar quotes of the statement itself still does, and the statement then fails and changes nothing.

**Tried to break it again.** On 15, tables with German, Chinese and Spanish names, and one with a euro sign, were unlogged, written and logged again. The mirror's counts were right.

# Unquoted names kept their capitals beyond ASCII

**Found by** a tester (a model) of the clients.

**How it showed.** In a `LATIN1` database with the locale `de_DE`, `SELECT Änderung FROM Überweisung` got `42P01`. An alias kept its capital, and of the columns `"Öl"` and `öl` the wrong one was read.

**Cause.** In an encoding of one byte PostgreSQL folds every letter that the database's `LC_CTYPE` knows. The lexer folded ASCII alone.

**Fix.** `NameRules` folds them all where the source does, along with [the cut of long names](long-names-outside-utf8.md).

**Test.** `LexerTest.foldsLettersAsTheSourceDoes`.

**Cost.** None.

**Tried to break it.** A tester (a model) found that the input of `regtype` was neither folded nor cut, so `to_regtype` gave NULL. It now follows `NameRules`; `encoding-win1252.sql` tests the cut.

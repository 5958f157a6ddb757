# `to_number` with `FM` and separators differed

**Found by** a tester (a model) of the clients.

**How it showed.** `to_number('1,234.56', 'FM9,999.99')` is 1234.5 at the source, and was 1234.56. `to_char(0, 'FM0,S')` is `0+,`, and was `0,+`.

**Cause.** Under `FM`, PostgreSQL skips the pattern's separators, so each one in the text uses up a digit. And it puts a trailing `S` right after the last digit.

**Fix.** Both get `0A000`, the first unless the pattern's fraction has a digit to spare for each separator.

**Test.** Three queries in `corners.sql`.

**Cost.** None.

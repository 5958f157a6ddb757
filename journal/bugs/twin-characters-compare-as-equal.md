# Two codes of one character compare as equal

**Found by** an independent tester (a model), [on encodings](keys-that-name-no-single-row.md). **It is open.**

**How it shows.** In `EUC_JP`, `count(DISTINCT s)` is 1 for the two codes of `№`, and 2 at the source.

**Cause.** Copies and the log arrive in UTF-8, where both are one character.

**How many.** By PostgreSQL 15's own conversions, 23 codes of `EUC_JP` do not come back from UTF-8, and 5,864 of `EUC_TW`. `EUC_JIS_2004`, `EUC_KR` and `EUC_CN` have none. Plain clients write both: `㈱`, as in a company's name, is stored as `ADEA` from UTF-8, and as `8FF4AB` from the code that PostgreSQL itself sends for it in Shift JIS.

**Failed try.** `ServerEncoding` took a code that does not come back for text without a form in UTF-8, so that no two texts could merge. On a real cluster, one insert of that `㈱` had every table copied again, and the feeds lost their place. The twins still merged, since PostgreSQL converts a copy itself. Making copies fail too would close a whole table for one such name, also where only one code is in use. It was taken out.

**Considered, and not built.** Refusing every comparison of text that holds such a character would also refuse the many databases that use only one of its codes. Keeping the codes apart takes copies and streams in the source's encoding, and a private character for each twin that every output, Iceberg's included, must turn back.

**Test.** `EncodingsTest.twoCodesOfOneCharacterStayApart` is marked as expected to fail.

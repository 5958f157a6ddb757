# Two codes of one character compare as equal

**Found by** an independent tester (a model), [on encodings](keys-that-name-no-single-row.md). **It is open.**

**How it shows.** In `EUC_JP`, `count(DISTINCT s)` is 1 for the two codes of `№`, and 2 at the source.

**Cause.** Copies and the log arrive in UTF-8, where both are one character.

**Considered, and not built.** Refusing every comparison of text that holds such a character would also refuse the many databases that use only one of its codes. Keeping the codes apart takes copies and streams in the source's encoding, and a private character for each twin that every output, Iceberg's included, must turn back.

**Test.** `EncodingsTest.twoCodesOfOneCharacterStayApart` is marked as expected to fail.

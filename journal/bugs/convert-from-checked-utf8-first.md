# `convert_from` failed on valid bytes of another encoding

**Found by** an independent tester (a model), on encodings.

**How it showed.** `convert_from(body, 'LATIN1')` got `22021` for a `ü`.

**Cause.** The bytes were checked as UTF-8 before the encoding was refused, so the statement never went to the companion.

**Fix.** The encoding is looked at first.

**Test.** `CompanionIT.bytesOfAnotherEncodingAreNotCheckedAsUtf8`.

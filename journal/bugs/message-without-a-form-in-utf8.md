# Any role could stop the mirror of a database without UTF-8

**Found by** a tester (a model) who read the fix of [A5](a5-large-message-ends-capture.md).

**How it showed.** In a `WIN1252` database, a role without privileges ran `pg_logical_emit_message(true, E'\x81', '')`. Every table was copied again, and every feed began anew. With one such message a second, `live` stood still.

**Cause.** PostgreSQL's sender converts a message's prefix to the connection's encoding, and fails if it cannot. That counts as [a commit that cannot be decoded](s2-undecodable-commit.md).

**Fix.** Connections that decode the log ask for no conversion, and `Intake` converts values and the names of columns itself. It never converts a prefix. `ServerEncoding` asks PostgreSQL once for each character, so the stream agrees with copies.
A value without a form in UTF-8 fails as it did.

**Test.** `EncodingsTest`, in four encodings, by the stream and by a catch-up. Every case failed on 15 and 18 without the fix.

**Cost.** Such a database's stream is always text, and capture passes twice more over text that is not ASCII. Neither was measured. Each resume asks for its characters again.

**Tried to break it.** Every convertible character of `EUC_JP`, `EUC_TW` (four of its four-byte planes) and `WIN1252` on 18, and of `EUC_KR`, `EUC_CN`, `EUC_JIS_2004` and a sample of `SQL_ASCII` on 15, went through the first copy, the stream and a restart with a backlog. They stood in keys, arrays, JSON, composites and large values, and a few in names. All equalled the source, and a foreign message with an odd prefix caused no new copy. A catch-up in `LATIN2` agreed on both versions.

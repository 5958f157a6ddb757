# Numbers were read by the rules of PostgreSQL 15

**Found by** a tester (a model) who tried clients and connectors against a real cluster.

**How it showed.** `'1_000'::int` and `'0xFF'::numeric` got `22P02`, and `SELECT 1_000` got `42601`, though PostgreSQL 16 and later read them. They also read `'010'::oid` as 8.

**Cause.** The codecs and the lexer knew one set of spellings.

**Fix.** `Numerals` respells such a number if the source's version reads it: in casts, arrays, parameters, and statements as they arrive.

**Tests.** `RareFormsIT.theTextOfANumberMayHaveUnderscores` was the known bug's test. `LexerTest` has the literals.

**Cost.** A statement with such a literal waits until the node knows the source's version.

**Tried to break it.** About 50 spellings were put to PostgreSQL 18 and a real cluster, and six to 15. A range's bounds and an array parameter's elements got `22P02`. `'010'` was read as 10 in an `oid` parameter and in a `regclass`.
All of these now go through `Numerals` (`RareFormsIT.rangesAndParametersSpellNumbersAsTheSourceDoes`, which failed before).

The first fix also read `'1_0'::int2vector`, which PostgreSQL rejects. Its elements are now plain decimals again (`RareFormsIT.anInt2vectorHasNoUnderscores`).

**Tried to break it again.** Five queries with ranges and object ids agreed with PostgreSQL 18 or got `0A000`. A sixth showed that a `regtype` was not read from a number at all, and got `42601`.
`regclass`, `regtype` and `regnamespace` now share one way to read a number or `-`, and print an id that names nothing as its number (`RareFormsIT.aTypeIsReadFromItsNumber`, which was a known bug's test).

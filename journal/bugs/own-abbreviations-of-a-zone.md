# `IST` meant Israel in a session in India

**Found by** a tester (a model), with PostgreSQL 18 as the source.

**How it showed.** Under `Asia/Kolkata`, `AT TIME ZONE 'IST'` and `'2024-01-01 10:00 IST'::timestamptz` were hours off, with no error. So was `CST` under `Asia/Shanghai`, and `AT TIME ZONE '-03'` under `America/Sao_Paulo`.

**Cause.** From 18, PostgreSQL looks among the abbreviations of the session's zone first. The mirror knew only the set `Default`.

**Fix.** From 18, an abbreviation whose two readings differ gets `0A000`: as a zone, in a literal, in a parameter and in a cast from text (`OwnAbbreviations`). The JDK has no abbreviations, so those of regions are listed in a file, from the time zone database.

**Test.** `OwnAbbreviationsTest`, which also checks the list against PostgreSQL 18 in every zone.

**Cost.** An abbreviation that differed only long ago is refused at all dates, such as `KST` under `Asia/Seoul`.

**Left.** One that `Default` lacks, such as `WIB` under `Asia/Jakarta`, is an error here, where 18 answers.

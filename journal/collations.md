# Ordering text as the source does

## The problem

Release 0.2.0 compared text by bytes. In an en_US database, which most are, `ORDER BY name LIMIT 3` gave `Banana, Zucchini, apple` for `apple, Banana, cherry`,
and a case-insensitive key found no row. DuckDB sorts, groups and joins by its own comparison, so a collation has to become a key. And the source's library
is on another machine, of an age that we do not choose.

## Making keys

| option | result |
|---|---|
| DuckDB's ICU extension | Only reasoned: one fixed release, and nothing for libc. |
| glibc's `strxfrm` | It contradicts `strcoll`, which PostgreSQL uses, on plain ASCII: 231 of 60,000 pairs of near-equal texts over `aAbB -_.,1` in en_US under glibc 2.36, such as `1-B` and `-1B`. |
| Ranks from sorting with `strcoll` | Only reasoned: all values must be seen before the first is compared. |
| **Our own keys from glibc's tables** | No disagreement with PostgreSQL on 500,000 random texts in each of 8 locales. |
| ICU4J 78 alone | It equals ICU 78 on all probes. Against ICU 72 it had to refuse `’`, and with that 155 of 576 test queries. |
| The machine's `libicu` alone | Only reasoned: it is 72 here, and PostgreSQL 18 brings 78. |
| **`libicu` if its collator has the source's version, else ICU4J** | No refusal on either. |

Digits and punctuation have their accents compared backward in most glibc locales, and `strcoll` walks such a run wrongly in two ways. We expected one, the element that it skips.
The second, a stale bookmark after a Han character, showed only in random texts. Both are now among the probes, so a glibc that mends them is refused and not misread.
The tables come from `nl_langinfo_l`, whose items are public and whose layout is not; a change there would fail the probes too.

ICU's keys and its comparison disagree on a combining mark after an ignorable character, if punctuation is ignored or accents go backward. We left that, and the manual says so.

## Showing agreement

| option | against it |
|---|---|
| Equal version strings | They say nothing of our code, and would refuse every source of another age. |
| One digest of a probe set | A broad set differs between any two releases, and a narrow one proves little. |
| A digest for each block of characters | It misses a character that moves between blocks. |
| Publishing the source's whole order | Hundreds of kB for each collation. |
| **Capture finds the characters that agree, and publishes them with a digest of the source's answers** | A query can fail on one row's character. |

Only the last was built. Capture keeps the heaviest common subsequence of the two orders, so that of two characters that have swapped, the rarer is doubted. A disagreement on ASCII doubts everything.
Between ICU 72 and 78 the list is 5 kB. Cases and each class of regular expressions have their own lists: with a single one, a new emoji's class would have cost `\d` too.
Probes cannot prove agreement on all texts. They test each character and the known ways in which characters interact; the random texts test the algorithms.

The probes of en_US take 4 s of the source's time, 2.7 s of them for the order. They are sent already sorted, which PostgreSQL notices in one pass. All 1,400 predefined collations would take hours that way,
so they get 1,500 probes each, about 5 ms.

## Deriving

An expression's collation is computed from the expression when something needs it; only slots and `COLLATE` carry one. Putting it in the type, which we only reasoned about,
would have made every comparison of types wrong by default. The key is a call around the column, and scans prune only by bare columns, so no rule keeps byte order from pruning wrongly: it cannot be said.
The call names the collation by a hash of its definition and evidence, which makes the SQL a complete key for plans and answers.

## What it costs

One million texts of 20 letters in an en_US database of PostgreSQL 15, in milliseconds, with one process's time at the source in brackets. These are single warm runs on a machine
with twice as much work as cores, so only their proportions count.

| collation | `= 'x'` | `count(*)` of a range | `ORDER BY … LIMIT 3` |
|---|---|---|---|
| `C` | 16 (112) | 43 (81) | 28 (195) |
| `en_US.UTF-8` | 15 (69) | 1,746 (127) | 2,224 (147) |
| `de-x-icu` | 11 (154) | 966 (199) | 783 (220) |

A whole key for each row loses to a comparison that stops at the first letter. So a range against one value now compares directly: ICU by its own function, and libc on the first level of its tables,
with the keys for ties. For `ORDER BY … LIMIT n`, each chunk of 2,048 rows keeps its best n texts so far, and a row that comes after them all gets a key that sorts last in place of its own.

Processor milliseconds of the query node for a million such texts, before and at `b3764871`, in three alternating starts on a machine with more work than cores. Each figure is the mean of three warm runs.

| query | `en_US.UTF-8` before | after | `de-x-icu` before | after |
|---|---|---|---|---|
| `count(*)` of a range | 4,646, 5,153, 5,050 | 1,853, 563, 1,653 | 1,700, 1,856, 2,110 | 350, 266, 423 |
| `LIMIT 3` | 4,176, 4,373, 4,540 | 390, 430, 370 | 1,846, 1,760, 2,066 | 396, 350, 366 |
| `DESC LIMIT 50` | 4,396, 4,683, 5,130 | 1,703, 1,306, 1,576 | 2,060, 1,706, 1,836 | 643, 973, 513 |

Under `C` they take 56 to 203. The libc range was each process's first collated query; on a node that had run longer it took 330 and 416, so compiling is the likely cause.
A limit of 50 still makes keys for a ninth of the rows, since each chunk starts afresh.

| only reasoned | against it |
|---|---|
| Keep the best rows across chunks | DuckDB does not tell a function when a subquery starts again. |
| Find a threshold by a short key in a first pass | It reads twice, and gains nothing on texts with a common beginning. |
| Learn each letter's weight from the keys of pairs, for any library | It misses contractions of three letters, such as Breton's `c'h`. |

## On bytes

The analytical figures had all been taken under `C`. Under `en_US` TPC-H was no slower, but 22 queries on one table of 10M rows took 1.37 of DuckDB's time, which orders by bytes.
The worst was `GROUP BY url ORDER BY count(*) DESC, url LIMIT 10`, at 13 times: a text that only breaks ties got a key for each group. And `min` of a text made one for each row.

- **Only rows that can be among the first get a key,** going by the keys before the text too. It is one loop over vectors, for both executors.
- **`min` and `max` in Java, and comparisons within a row, make no key.**
- **A key has a byte for each character of ASCII on each level.** For texts of 33 bytes it fell from 425 bytes and 2,960 ns to 155 and 460, and a comparison from 77 ns to 44. Each is the best of 15 on a busy machine. At half a nanosecond a byte, the roofline of that key is 80 ns.

Times in ms over 5M rows on 8 cores, at a load of 80 to 170 on 32, so only large factors count. Ours are medians of three, except the 67 s, and PostgreSQL's single runs. All of "after" precedes the fast path for punctuation, which has no weight on three levels.
That cut the last two rows' processor time from 2,213 to 866 and from 2,886 to 1,616.

| query | before | after | parallel PostgreSQL 18 |
|---|---|---|---|
| `min(url), max(title)` | 66,965 | 260 | 672 |
| The ten commonest URLs | 11,515 | 390 | 6,477 |
| The same of `lower(title)` | 5,626 | 564 | 9,233 |
| `min(url)` by phrase | 2,276 | 425 | 828 |
| `ORDER BY phrase LIMIT 10` | 552 | 179 | 314 |
| `title > 'news'` | | **563** | 437 |
| `ORDER BY url DESC LIMIT 50` | | **857** | 519 |

All 22 then took 0.92 of DuckDB's time over 5M rows, in one run at a load of 58. A quiet run at 10M rows passed its time limit and gave nothing. In DuckDB, `min` and `max` still make a key for each row, and each chunk still finds its own first rows.

Comparing a column with its reverse then showed that ICU4J's comparison contradicts its own keys and PostgreSQL: it puts `Éße` before `eßÉ`. Ranges had used it all along. It now decides only the first level, and keys the rest.

## Before the source is described

What 0.2.0 stored has no attributes, and an absent attribute read as "none": after an upgrade text went by bytes, sessions started in UTC, `SELECT *` lacked generated columns,
and a grant of all tables covered row security. A table created during the first `up` had the same gap. Capture now publishes a mark after the last fact and table, and reads at a position without it wait.

Refusing only the queries that depend on something unknown was only reasoned. Every bare name depends on the search path, and every comparison of text on a column's collation, so it would have spared almost none.
A mark for each table gains nothing either, since all are prepared before the first is described.

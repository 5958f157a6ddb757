# Narrow leaks and wrong answers of queries

**Found by** testers (models), and listed as known issues.

| fault | rule now | not chosen |
|---|---|---|
| A policy's `CASE` or `OR` skipped a `SECURITY DEFINER` call, but DuckDB computed its argument for every row. | The argument is null for rows that do not reach the call (`SkippedCalls`). | Refusing would close `is_admin() OR may(lower(name))`. |
| A feed's bound through an expression, `IN`, `ANY` or `ALL` went unchecked. | A condition that fails before the missing entries and holds at the last of them begins among them. | Solving each expression covers only listed forms. Refusing would close `now() - _commit_time < …`. |
| Revoked built-in functions ran, with and without the companion. | Capture records them, and each route checks the name. | By overload: the dialect's are not PostgreSQL's. |
| Edited stop words and rules went unseen. | Both servers digest the files, if capture's role may read them. | Probing words cannot find an added one. |
| `COPY FROM` brought unproven characters. | The temporary tables are read back and checked. | Checking the bytes misses escapes, encodings and the binary form. |
| Closed schemas hid neither functions from granted users nor types from `::regtype`. | They do. | |
| `as_of` knew an excluded column by a number from another history. | Across a restore and a new choice, the past is closed. | Names can be swapped too. |
| A function's body passed over a temporary table. | A translation lists its bodies' bare names, and a run that has such a table goes to the companion. | A translation for each session. |
| `current_setting` saw a later `set_config`. | Refused unless their order is certain. | |
| A feed gave `72000` for a bound between a drop and a namesake's creation. | A vacated name keeps the commit that gave it up. | |
| A paused worker held its queries for a minute. | The node resumes it within 2 s. | |

**The two failures of the last promise check.** Their records were not kept, so neither was traced.
The needless `72000` above is the only known cause of the one, besides [a rule of the recorder](../promise-checks.md#the-early-72000-of-feeds-traced). The read that outlasted its time-out came before any fault, so no worker was paused then. [Its likely cause](time-out-for-each-step.md) was found later.

**Not mended.**

- Iceberg's catalog never sees a filter. A file that stands for the missing entries and fails when read would stop stale readers, but also every read without a bound.
- Where 0.4.0 merged a feed's value to null, the file looks like one with a true null.
- A restore of the built-in source with its bucket looks like a restart, and its positions are consecutive, so they cannot skip.

# Reading the log beside an open transaction

**Problem.** At 450,000 rows a second, a writing transaction that stays open for 40 s made every table 15 to 20 s stale, against an aim of 5. No slot can restart after its first write, so each new reading decodes all log since. **The aim is not met at that rate, and no way of reading a slot that we know can meet it.**

## The limit

PostgreSQL 18 on a shared Xeon, 2M narrow rows of 180 bytes of log each, and a client in C that only counts. Single runs.

| work | µs a row |
|---|---|
| A sender sends a row, with the reader pausing 50 ms | 3.7, of which 2.3 outside the kernel |
| The same with the best of five pauses and buffers | 3.3 |
| A sender passes over a row before its start | 1.3 |
| A stretch decodes a row | 1.9 |
| A stretch passes over a row before its start | 0.45 |
| Advancing a slot passes over a row | 0.33 |

At 450,000 rows a second there are 2.2 µs for each. A sender needs that much before its first system call, and it makes three for a row: one `send`, and one `recv` after each record of the log. So for each second of the transaction's age:

| reader | falls behind by | after 40 s |
|---|---|---|
| The stream | 0.39 s | 16 s |
| Three lanes at even intervals | 0.2 s of rereading, and a third of that for a lane's turn | 11 s |
| Lanes for 24 s, then the stream | | 6.4 s, and then as the stream |

Each comes on top of the usual 1.5 s. The last row needs to know when the transaction will end.

| other way | why not |
|---|---|
| [Senders in turn](senders-in-turn.md), all started at once | A turn may last 5 s, so 40 s would take eight senders, each on over half a core. |
| Senders that share the log by time, with publications that capture switches on and off | Each still passes over all rows, which ends near 500,000 a second. A transaction could be split between them. Only reasoned. |
| A stretch that starts ahead of its time | PostgreSQL fixes its end before it rereads. |

A second measurement, on a busy Zen 4 EPYC, agreed:

| work | CPU, µs a row | runs |
|---|---|---|
| A sender sends a row, with the reader pausing 50 ms | 3.7 at a load of 18; 4.3 to 4.9 at up to 200 | 1; 4 |
| The same with the best of eight pauses and buffers | 3.3 | 1 |
| A sender decodes a row of a table that is not published | 1.6 to 1.7 | 3 |
| A sender passes over a row | 1.5 to 1.6 | 4 |
| A stretch decodes a row, by the clock | 1.4 | 1 |
| Advancing a slot passes over a row, by the clock | 0.21 | 1 |

`perf` put 62% of a sender's time in the kernel, and no function of PostgreSQL's above 1.5%. Even endless lanes that reread as fast as an advance would take 3.8 s after 40 s, on top of the usual 1.5. Only leaving the busy table unpublished would keep the others fresh, at the price of copying it again.

## What was ours

- **The stream was opened only when the lanes had stopped.** It was then silent while it passed over the old log, for 0.6 s for each second of the transaction's age. That backlog sent capture back to the lanes, and so on. Now `HandOver` opens it early, for a place twice as far ahead as the log that it must pass over.
- **Each stretch reread the log twice,** since the stretch finder tried to move a restart point that could not move. The mirror's own slot did so too. Both are now only confirmed.
- **Lanes ran one at a time** once they reread much. They now start at even intervals, which takes up to three of the database's cores.

Above 300,000 rows a second the lanes stay. Their delay equals the stream's at 230,000 to 390,000, for senders that bring 200,000 to 300,000.

## Results

pgbench writes 100 rows to a commit, and the transaction is open for 40 s. At the lower rate, a burst has first started a catch-up. These are the worst delays of another table in single runs, on 10 and 14 cores of a 32-core EPYC that ran three such tests at once.

| code | 200,000 rows/s | 450,000 rows/s |
|---|---|---|
| Before | 7.1 s | 19.5 s |
| A hand-over at any rate | 5.8 s | 24.4 s |
| **With the other two changes, and no hand-over past 300,000** | 3.0 s | 11.3 s |

The second row implies that a sender brought only about 200,000 rows a second there. Alone on 32 Zen 3 cores, d45a50b4 was 8.1 s stale at 450,000, and 1.6 s before the transaction, in one run.

**Left.** If a fast load ends while the transaction stays open, the stream is opened late as before.

A tester (a model) saw three hand-overs in eight catch-ups on 15 and 18, beside open, streamed and prepared transactions, with kills and pauses. All 675 reads were right. It did not reach 300,000 rows a second.

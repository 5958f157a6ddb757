# Time zones come from the source

**The problem.** The JDK had the rules of 2026a, and PostgreSQL 18 those of 2026c, so daily totals in `America/Vancouver` were an hour off from November 2026. Debian's PostgreSQL also has
separate early histories for about 110 zones that the JDK merges, and those dates were refused.

| option | verdict |
|---|---|
| Ship a newer release of the rules | Wrong again at the next release, and wrong for a source that is older. |
| Compare the JDK's rules with the source's, and refuse zones that differ | Costs the same probing, and takes a whole country's dashboards away. |
| Read the source's zone files with `pg_read_binary_file` | Needs a superuser and a path, which hosted servers do not give. |
| Store only the zones that differ from the JDK's | Capture and query nodes can have different JDKs. |
| Ask the source for offsets, and store all zones | Chosen. |

**Finding the changes.** PostgreSQL lists no transitions, so capture asks for offsets at even steps and halves each stretch whose ends differ. A step of 6 days from 1900 to 2100 took 3.6 ms a zone on 18
and 4.3 ms on 15, which is 2.2 to 2.6 s for 600 zones. The first pass therefore steps 24 days, and also asks on both sides of each change that the JDK knows. Those hints decide nothing: they only save the halving, and show the few summers shorter than a step.
It took 1.2 s on 18 and 2.1 s on 15, on a machine with a load of 100. Every two minutes a look steps 6 days through three years around the present in all zones, and through the whole of 20 zones. That took 0.3 and 0.7 s under the same load.

The changes of 2088 to 2099 give the yearly rule for all later years. Changes that the rule also gives are dropped. All zones pack into 40 to 44 kB of Base64.

**Using them.** A zone's id holds the digest of the source's whole set. Plans, cached answers and shapes are keyed by text that holds the id, so new rules need no invalidation, and a worker fetches a set by its digest.
The session's zone is passed wherever text is read, so it also says what a name inside that text means. A conversion of old feed entries outlives the set, so its id holds the rules themselves.
The fast path is as before: a table of offsets by stretch of six days, and no call at all in UTC.

**Left as it was.** Abbreviations come from a fixed list, as they do in PostgreSQL. Until a capture of this release has started, a mirror that an earlier one wrote has no zones and uses the JDK's. Refusing
would have stopped dashboards for the length of a rolling upgrade.

## An independent try

A tester (a model) compared about 900 queries with PostgreSQL 18, and 840 with 15 after an upgrade from 0.4.0. They used 31 zones, as arguments and as the session's, over 850 times from 44 BC to the year 20000. No answer was wrong.
`date_trunc` in a zone over 2.4M rows took 460 to 590 ms of CPU once warm, and 610 to 660 ms in 0.4.0.

**Left.** `date_add`, `date_subtract`, `generate_series` with a zone, `pg_timezone_names`, names under `posix/` and rules such as `AAA3BBB` are refused.

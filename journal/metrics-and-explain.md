# Metrics and EXPLAIN ANALYZE

## Metrics

0.5.1 served 108 bare names. Nothing said what they meant, and percentiles of several nodes could not be added up.

| question | chosen | other option |
|---|---|---|
| Where does the help go? | Beside the name, as an argument. A metric without help does not compile. | One table of all names. It touches less code, but only a running cluster would show a missing line. |
| Which library? | Micrometer's Prometheus registry, which was already shipped. One registry replaces four. | Prometheus's own client. The status page and the benchmark need Micrometer's percentile of the last seconds. |
| Labels in a node's report? | The report keeps flat names, with the label's value inside, since nodes of the last release read it. | |
| Staleness of what? | Samples of the lag at random times, about four a second. | Of each read. That costs every query, and says nothing while nobody reads. |

The earlier rule for a stalled apply fired at the first commit after ten idle minutes, and the rule for staleness was silent when no query node answered.
Both are cases in `cli/src/test/prometheus/alerts.yml`. No metric can show a change that was applied twice, so the alert for Once watches the audit's repairs, which only PostgreSQL has.

## EXPLAIN ANALYZE

It used to scan on the session's node whatever the route, so a maintained query, a list that stops early and a forwarded query showed the time of work that they never do.
Now it takes the route of a real run, and only passes the result cache by.

- **DuckDB** runs the same text under its own `EXPLAIN ANALYZE`, so the profile comes back as a result, from the worker too. A profile through its C API would have needed a new message, and a setting that the lanes lock.
- **An owner** sends the lines in place of rows, and each other node sends its steps beside its share's state.
- **Under a policy** the lines are those of plain `EXPLAIN`, with the result's size and the time, which the query itself would show.

A share's last step, the grouping that it folds, has no line: its time is the share's `work` less that of its input. `EXPLAIN EXECUTE` is refused.

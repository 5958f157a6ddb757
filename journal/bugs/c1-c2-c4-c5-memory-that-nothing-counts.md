# C1, C2, C4 and C5: statements end a query node

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** A query node ran out of heap and ended under:

| | |
|---|---|
| C1 | 80 joins on a `uuid`, one join or top-N on long text, 60 queries through a covering index |
| C2 | 20 runs of a maintained `GROUP BY`, cursors on one, shapes over wide rows |
| C4 | one short statement that splits, matches, indents or repeats a long string; 40 series at once |
| C5 | many prepared statements, remembered parameters, computed constants in cached plans |

**Cause.** One fault. Limits counted values and not bytes, and nothing added them up over the node.

**Fix.** A process has one `HeapBudget`, 30% of its heap. A thread that works for a statement, a shape or a call from DuckDB runs as a `Work`, and code at any depth charges it
before it allocates. A shortcut may use the budget only up to two thirds, and is skipped past that. A statement gets `53200`, and a shape is dropped.

- Scans charge join values, a top-N's queue, found rows and index entries. A streaming result keeps those charges until it is closed.
- `Evaluator` charges each call for its arguments and result. Functions that can build more than that charge as they go. Counting matches and `replace` no longer build lists.
- A maintained run charges its groups, and its answer counts among the results that wait for clients. Joins of shapes gather rows by bytes, and first rows count while they are gathered.
- A session's prepared statements count together. They hold their plans softly, so that a plan counts once, in the cache of translations, which now weighs computed constants.
- Watched parameters share a limit, and parameters of over 1 MB get no shape.

A refusal and a stop travel in an exception of their own. As a `PgException`, constant folding would have taken one for the constant's error, and cached that plan.

A sweep then called each function that DuckDB can call with nine texts of 4M characters, under a budget of 90 MB and a heap of 220 MB. It found three more:
`to_char` with a long pattern, a regular expression with a long source, and the names that `regclass` and `regtype` read.

A try with 80,000 rows of 16 kB under a heap of 1 GB found one more. 120 lookups or ranges at once were answered, but 60 open cursors ended the node: each kept a decoded row group.
A paused result now reserves what its scans hold, and gets `53000` if it cannot.

**Tests.** `WorkTest`, `StatementLimitsTest`, `ShortcutMemoryTest` and `ShapeLimitsTest`. With charging switched off, each of their cases about memory failed, but for `WorkTest` and three that were added later and not run so.
`WorkerTest.aPausedResult…` failed with the scans' bytes left out.

**Outside checks.** `join-values-end-query-node`, `covering-index-ends-query-node`, `large-maintained-answers-end-node`, `first-rows-of-wide-table-end-node`,
`join-of-wide-rows-ends-node`, `query-ends-the-node`, `prepared-statements-end-the-node` and `remembered-values-end-node` each held, in one run.

**Costs.** Statements that once fitted by luck get `53200`: under a heap of 1 GB, a function's argument may have about 35M characters. Under memory pressure joins and top-Ns are slower.
Each call of a function in Java now does a few additions more. Speed was not measured.

**Not counted.** The row groups that running scans have decoded, which only the places in the lanes bound. The first 64 kB of each statement and 256 kB of each session's prepared statements, which `query.max_connections` bounds.
Large messages still wait for the wire protocol's own turns, as on the source. Caches and shapes keep their own limits.
The limits on checkpoints, watched parameters, roll-ups and constants in the cache of translations have no test of their own.

**Tried to break it.** The eight outside checks held again. In three runs of a minute under a heap of 1 GB, 30 to 60 clients used cursors, `COPY`, joins and sorts on rows of 16 kB, and parameters of 6 MB,
and ended them by errors, time-outs, cancels and cut connections. No row was wrong, and `statement_memory_bytes` was 0 after each run.
On a busy machine a lone cursor over such rows opened in 1 to 2.4 s, and gave 2,000 rows in at most 0.6 s. A sixth open one got `53200`. Iceberg clients beside SQL [ended the node](catalog-beside-a-full-cache.md).

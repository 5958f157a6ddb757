# The journal

Each file records one decision: the problem, the options with their figures, why one won, and what failed. Figures belong to the commit or
release that they name, so later work may have overtaken them. The [manual](../README.md#manual) has the current ones.

"The design" is the plan that was written before the code, and its prototypes were throw-away programs. Neither is in this repository.

| part | decisions |
|---|---|
| Stored data | [Format 5](format-5.md), [upgrading from 0.5.1](upgrade-from-0.5.1.md), [packed pages](packed-pages.md), [our own Parquet codecs](parquet-codecs.md), [the version log](version-log.md), [paging the feed](feed-pages.md), [indexes](indexes.md), [a feed that outlasts copies](feed-history.md), [what cannot be told](what-cannot-be-told.md), [history](history.md), [earlier formats](earlier-formats.md) |
| Capture and apply | [Batches and takeover](capture-batches.md), [several sources](several-sources.md), [adopting change files](apply-and-compaction.md), [purging](purging.md), [finding a key's row](key-lookup.md), [draining a backlog](draining-a-backlog.md), [shards](shards.md), [what the stream lacks](what-the-stream-lacks.md) |
| Reading one position | [The head check](head-check.md), [an idle mirror's requests](idle-requests.md), [one request for each read](pins.md), [none at all](agreement.md), [one failed machine](one-machine-fails.md), [pending rows and masks](pending-rows.md), [staleness without clocks](max-staleness.md), [Iceberg's metadata](iceberg-catalog.md), [its types](iceberg-types.md), [three members of five](three-of-five.md), [slow nodes](slow-nodes.md), [what one failed node cost](one-failed-node.md), [reading the past](as-of.md) |
| Running queries | [The wire protocol](wire-protocol.md), [translating SQL](query-translation.md), [generated queries](generated-queries.md), [collations](collations.md), [views](views.md), [DuckDB's rewrites](engine-rewrites.md), [feeding DuckDB](duckdb-bridge.md), [splits](splits.md), [reading by column](reading-by-column.md), [columns outside the heap](pieces.md), [what a query costs](query-cost.md), [small answers](small-answers.md), [many analysts](many-analysts.md), [reusing answers](result-cache.md), [maintaining recurring queries](maintained-queries.md), [what a session inherits](session-defaults.md), [runaway queries](sharing-a-node.md), [a worker for heavy ones](heavy-worker.md), [shapes at the peak](shapes-at-the-peak.md), [a second dashboard](a-second-dashboard.md), [one router](router.md), [exact sums of floats](exact-float-sums.md), [time zones](time-zones.md), [the catalog's facts](catalog-facts.md), [the source's functions](functions.md), [numerics and text](numerics-and-text.md), [narrowing large scans](narrowing-scans.md), [their garbage and cores](scan-garbage.md), [grouping in batches](grouping-in-batches.md), [streaming on codes](streaming.md), [kernels](kernels.md), [spreading](spreading.md), [key joins](key-joins.md), [scans at the peak](scans-at-the-peak.md), [large work](large-work.md), [nodes that join](joining-nodes.md) |
| Tenants | [Timed runs of the portal](portal-on-one-node.md), [runs](tenant-runs.md), [building them in one pass](one-pass-builds.md), [strays](strays.md), [pricing indexes](index-prices.md), [which pages a node keeps](keeping-pages.md), [slices](slices.md), [hints from written values](written-values.md), [the Java executor](java-executor.md), [its expressions](vector-expressions.md), [its aggregates](aggregates-in-java.md), [a statement's fixed cost](fixed-cost.md), [large tenants](large-tenants.md), [their profile](large-tenants-profile.md), [overload](overload.md), [stalls](stalls.md), [warming up](warming-up.md), [the portal on many nodes](portal-on-many-nodes.md), [owners](tenant-owners.md), [slices at size](slices-at-size.md), [pages and one tail](pages-and-tail.md), [the tail at the peak](tail-at-the-peak.md), [sharing between panels](sharing-between-panels.md), [tenants of the full size](tenants-at-full-size.md), [building runs on all nodes](spread-builds.md), [queries across tenants](queries-across-tenants.md), [nodes for analyses](analysis-nodes.md), [one scheduler](one-scheduler.md), [lighter builds](lighter-builds.md), [keeping what is read](keeping-what-is-read.md), [grouping by codes](grouping-by-codes.md) |
| Tools | [Metrics and `EXPLAIN ANALYZE`](metrics-and-explain.md), [catalogs and everyday SQL](tool-catalogs.md), [a PostgreSQL for rare SQL](companion.md), [the mirror's own views](own-views.md), [materialized views](materialized-views.md), [own tables](own-tables.md) |
| Access | [Roles and privileges](source-access.md), [row security](row-security.md), [the policies that real schemas have](policy-forms.md), [exclusions that fail closed](allow-list.md), [limits and a record](limits-and-record.md) |
| PostgreSQL | [Reading a slot fast](postgres-slot.md), [following the peak](postgres-peak.md), [sparing the primary](sparing-the-primary.md), [senders in turn](senders-in-turn.md), [beside an open transaction](beside-an-open-transaction.md), [searching without a key](searching-without-a-key.md), [what is installed](postgres-installation.md), [DDL and failovers](postgres-copy-and-ddl.md), [copies, large values and the audit](postgres-copies.md), [standbys and replaced values](copies-and-standbys.md), [one table at a time](one-table-at-a-time.md), [unexplained files](unexplained-files.md), [what hides unseen DDL](hidden-ddl.md), [costs that grew with the schema](many-tables.md), [positions after a restore](skipped-positions.md), [columns that name objects](naming-columns.md), [figures up to 0.4.0](postgres-figures.md) |
| Consensus | [Old and empty disks](old-and-empty-disks.md), [two processes of one name](replaced-voters.md), [changing the leader](changing-leaders.md), [quorum reads](quorum-reads.md), [snapshots and held log](snapshots-and-held-log.md), [names that survive a power cut](durable-names.md) |
| Built-in source | [The commit path](source-commit-path.md), [admitting by memory](admitting-by-memory.md), [three nodes of eight cores](source-on-eight-cores.md), [at full size](source-at-full-size.md), [its headroom](source-headroom.md), [large transactions](source-large-transactions.md), [counting pending rows](pending-bound.md) |
| Built-in store | [Bytes bypass the group](store-bytes.md), [scaling it](store-scaling.md) |
| The whole under load | [The baseline](baseline.md), [holding the peak](holding-the-peak.md), [more analysts](scale-out.md), [a billion rows](billion-rows.md), [a lived-in history](lived-in-history.md), [twenty billion rows](full-size.md), [where the time goes](where-the-time-goes.md), [the portal at full size](portal-at-full-size.md), [again, with large work held back](portal-at-full-size-2.md), [for the release](portal-at-full-size-3.md), [ten nodes on two cores](two-cores.md), [the figures of 0.2.0](figures-of-0.2.0.md), [those after the router and row security](figures-after-the-reshaping.md), [those before 0.5.0](figures-before-0.5.0.md), [those of 0.6.0](figures-of-0.6.0.md) |
| Settings | [Switches that are off by default](switches.md) |
| Checking the promises | [The simulation](simulation.md), [chaos](chaos.md), [an independent check](final-check.md), [the list of promises](promises.md), [its checks since 0.3.0](promise-checks.md), [those after 0.5.0](promise-checks-after-0.5.0.md), [that before 0.6.0](promise-check-0.6.0.md), [what the later fixes cost](costs-of-fixes-after-0.5.0.md), [the limits that stay](limits.md), [tiers of tests](test-tiers.md), [the scan of pages from outside](testing-pages.md), [tests that were eased](eased-tests.md), [long runs of the generators](long-runs-of-the-generators.md) |
| Bugs | [One file for each](bugs): how it showed, its cause, the fix, its test and its cost. [Those mended along with the features of 0.4.0](bugs/fixed-after-0.3.0.md) share one. |

package io.tidewater.executor.partial;

import com.google.common.collect.Lists;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.executor.expression.CompiledExpression;
import io.tidewater.executor.expression.Evaluation;
import io.tidewater.executor.partial.KeptTotals.Entry;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.PgException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.run.ChunkRows;
import io.tidewater.scan.run.ChunkScan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes a grouping from the totals of an earlier run. It subtracts the rows that only that run's scans had, and adds those that
 * only this run's have. So it does not matter why they differ: by writes, a moving window, an older snapshot or another user's policies.
 */
public final class PartialGrouping {
    /** @param columns the keys, and then the aggregates */
    public record Result(int size, List<Vector> columns) {}

    /** Joined and filtered rows, with what their expressions are computed in. */
    public record Input(Rows rows, Evaluation run) {}

    /** The query's run. */
    public interface Host {
        Scan scan(int index);

        Evaluator evaluator();

        /** Computes the grouping's input from other scans, by their indexes. It neither waits nor gives way. */
        Input inputOf(IntFunction<Scan> scans);

        /** It may wait or throw. */
        void beforePortion(long rows);
    }

    /** So few rows stay in the processor's caches from step to step. */
    private static final int CHUNKS_PER_PORTION = 8;

    /** Totals are kept only if they stand for at least so many rows each. */
    private static final int ROWS_PER_GROUP = 4;

    private final LinkedTables tables;
    private final Measures measures;
    /** All that the totals depend on, besides the scans' rows. */
    private final List<Expr> parameters = new ArrayList<>();
    /** Stands for it in the cache, which should keep no plan alive. */
    private final Object identity = new Object();

    private PartialGrouping(LinkedTables tables, Measures measures, List<Expr> expressions) {
        this.tables = tables;
        this.measures = measures;
        expressions.forEach(this::addParameters);
    }

    /** @param grouping not correlated */
    public static Optional<PartialGrouping> of(
            Plan.Grouping grouping,
            List<Aggregate> calls,
            Function<Expr, CompiledExpression> compiler,
            Function<Plan.Scan, ScanColumns> sourceOf) {
        List<Expr> keys = Lists.transform(grouping.keys(), Plan.Projection::value);
        if (grouping.sets().size() != 1
                || !grouping.sets().getFirst().containsAll(Lists.transform(grouping.keys(), Plan.Projection::slot))
                || !Measures.canKeep(keys, calls)) {
            return Optional.empty();
        }
        return LinkedTables.of(grouping.from(), grouping.where(), sourceOf).flatMap(tables -> {
            List<Expr> all = new ArrayList<>(tables.expressions());
            all.addAll(keys);
            all.addAll(calls);
            return all.stream().allMatch(Expr::isRepeatable)
                    ? Optional.of(new PartialGrouping(tables, new Measures(keys, calls, compiler), all))
                    : Optional.empty();
        });
    }

    /** By their indexes among the statement's. */
    public List<Integer> scans() {
        return tables.scans();
    }

    private void addParameters(Expr value) {
        if (!value.isKnownEarly()) {
            value.children().forEach(this::addParameters);
        } else if (!(value instanceof Expr.Constant)) {
            parameters.add(value);
        }
    }

    /** Null if the grouping is better computed in the plain way, which also knows what error to raise. */
    public @Nullable Result run(KeptTotals.Lookup lookup, Host host) {
        List<ChunkRows> rows = new ArrayList<>();
        for (int scan : tables.scans()) {
            if (!(host.scan(scan) instanceof ChunkScan held)) {
                return null;
            }
            rows.add(held.detached());
        }
        KeptTotals cache = lookup.cache();
        JoinTree tree = JoinTree.of(tables, rows)
                .filter(found -> cache.areWorthKeeping(rows.get(found.root()).size()))
                .orElse(null);
        if (tree == null) {
            return null;
        }
        KeptTotals.Key key;
        try {
            key = new KeptTotals.Key(
                    identity, lookup.likeness(), host.evaluator().values(parameters));
        } catch (PgException _) {
            // It may be in a branch that no row takes.
            return null;
        }
        Entry entry = cache.get(key);
        long size = rows.get(tree.root()).size();
        // Portions pay for themselves where there are several, even if no run follows.
        if (!entry.isDue() && (entry.failures() > 0 || size <= CHUNKS_PER_PORTION * Chunk.MAX_ROWS)) {
            cache.put(key, entry.skipped());
            return null;
        }
        var step = new Step(tree, rows, host);
        List<GroupTotals> totals = step.from(entry);
        if (totals == null) {
            cache.put(key, entry.paused());
            return null;
        }
        boolean hasFewGroups =
                ROWS_PER_GROUP * totals.stream().mapToLong(GroupTotals::size).sum() <= size;
        cache.put(key, hasFewGroups ? entry.next(rows, totals, step.spared > 0) : entry.paused());
        cache.noteSpared(step.spared);
        return measures.results(totals);
    }

    /** One run's way to its totals. */
    private final class Step {
        private final JoinTree tree;
        private final List<ChunkRows> rows;
        private final Host host;
        private final List<List<GroupTotals>> parts = new ArrayList<>();
        /** The root's rows that it did not have to read. */
        long spared;

        Step(JoinTree tree, List<ChunkRows> rows, Host host) {
            this.tree = tree;
            this.rows = rows;
            this.host = host;
        }

        /** Null if something fails for a row, which may be one that this run must not learn of. */
        @Nullable
        List<GroupTotals> from(Entry earlier) {
            ChunkRows added = rows.get(tree.root());
            if (earlier.hasTotals()) {
                ChunkRows same = tree.unchanged(earlier.rows(), rows);
                ChunkRows removed = earlier.rows().get(tree.root()).without(same);
                if (removed.size() < same.size()) {
                    spared = same.size() - removed.size();
                    parts.add(earlier.totals());
                    if (!add(removed, earlier.rows(), -1)) {
                        return null;
                    }
                    added = added.without(same);
                }
            }
            if (!add(added, rows, 1)) {
                return null;
            }
            return spared > 0 && parts.size() == 1 ? parts.getFirst() : measures.merged(parts);
        }

        private boolean add(ChunkRows roots, List<ChunkRows> version, int sign) {
            for (ChunkRows portion : roots.portions(CHUNKS_PER_PORTION)) {
                host.beforePortion(portion.size());
                try {
                    parts.add(Work.briefly(() -> {
                        List<ChunkRows> taken = tree.withPartners(portion, version);
                        Input input = host.inputOf(
                                scan -> taken.get(tables.scans().indexOf(scan)).scan());
                        return measures.of(input.rows, input.run, sign);
                    }));
                } catch (PgException _) {
                    return false;
                }
                Work.charge(
                        parts.getLast().stream().mapToLong(GroupTotals::bytes).sum());
            }
            return true;
        }
    }
}

package io.tidewater.dialect.analysis;

import com.google.common.collect.Sets;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.RowSecurity;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Rows;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.pgsql.PgException;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a shard has defined within that shard. A policy reads only the shard of the row that it tests, and a view is the union of
 * its rows in each shard. Read across shards, either could pair rows whose keys are equal by chance, and so open one tenant's to another.
 */
public final class ShardReads {
    private final Analysis analysis;

    /** The only shard that the present part may read. */
    private @Nullable Expr shard;

    /** While a view is tried over all shards at once, the relations that its own text reads. */
    private @Nullable List<Plan> reads;

    /** The steps that keep a table's rows to the present shard. */
    private final Set<Plan> confinements = Sets.newIdentityHashSet();

    ShardReads(Analysis analysis) {
        this.analysis = analysis;
    }

    void noteRead(Plan rows) {
        if (reads != null) {
            reads.add(rows);
        }
    }

    /** @param visible applies the table's policies to the stored rows */
    Input rowsOf(Relation.Table table, Input stored, Supplier<Input> visible) {
        Expr wanted = shard;
        if (wanted == null && analysis.bodies.isInside()) {
            throw PgException.unsupported("reading the shards' table \"%s\" in a function that no view or policy calls"
                    .formatted(table.name()));
        }
        Expr own = shardOf(stored.names().columns());
        Input rows = within(wanted != null && wanted.constant() != null ? wanted : own, null, visible);
        if (wanted == null) {
            return rows;
        }
        Input confined = rows.beside(List.of(equal(own, wanted)), List.of());
        confinements.add(confined.plan());
        return confined;
    }

    /**
     * Moves the tests of a FROM clause's shards to its WHERE, where that changes no row. The later passes then see a join by the shard
     * as if it had been written.
     */
    Plan lifted(Plan from, List<Expr> where) {
        if (from instanceof Plan.Select select && confinements.contains(select)) {
            where.addAll(select.where());
            return select.from();
        }
        return from instanceof Plan.Join join && !confinements.isEmpty() && !join.keepsRight()
                ? new Plan.Join(
                        join.type(),
                        lifted(join.left(), where),
                        join.keepsLeft() ? join.right() : lifted(join.right(), where),
                        join.on())
                : from;
    }

    Input rowsOf(Relation.SourceView view, Supplier<Rows> query) {
        List<String> shards = analysis.catalog.shardsOf(view);
        if (shard != null
                || shards.isEmpty()
                || (view.inputs().isEmpty() && view.calls().isEmpty())) {
            return query.get().asInput(analysis.functions);
        }
        if (view.calls().isEmpty() && view.inputs().size() == 1 && !analysis.bodies.isInside()) {
            List<Plan> read = new ArrayList<>();
            Input all = within(null, read, query).asInput(analysis.functions);
            if (read.size() == 1 && goesRowByRow(all.plan(), read.getFirst())) {
                return all;
            }
        } else if (analysis.bodies.isInside()) {
            throw PgException.unsupported("reading the shards' view \"%s\" in a function that no view or policy calls"
                    .formatted(view.name()));
        }
        return analysis.queries
                .balanced(shards.stream()
                        .map(name -> within(Expr.text(name), null, query))
                        .toList())
                .asInput(analysis.functions);
    }

    /** Whether each row of the plan depends on one row of its input alone. */
    @SuppressWarnings("ReferenceEquality") // It looks for that very step.
    private static boolean goesRowByRow(Plan plan, Plan input) {
        return plan == input
                || (plan instanceof Plan.Select select
                        && select.with().isEmpty()
                        && select.arrangement().distinctOn().isEmpty()
                        && select.arrangement().limit().equals(Plan.Arrangement.NONE.limit())
                        && select.arrangement().offset().equals(Plan.Arrangement.NONE.offset())
                        && select.expressions().stream()
                                .noneMatch(value -> value.contains(
                                        part -> part instanceof Expr.Subquery || part instanceof Aggregate))
                        && goesRowByRow(select.from(), input));
    }

    /** A policy's condition, for a policy that only some shards have. */
    public Expr limited(RowSecurity.Policy policy, Expr condition, List<NamedValue> columns) {
        if (policy.shards().isEmpty()) {
            return condition;
        }
        Expr applies = Core.or(policy.shards().stream()
                .map(name -> equal(shardOf(columns), Expr.text(name)))
                .toList());
        return policy.permissive()
                ? Core.and(List.of(applies, condition))
                : Core.or(List.of(Core.not(applies), condition));
    }

    private static Expr shardOf(List<NamedValue> columns) {
        return FromNamespace.find(columns, TableSchema.SHARD.name())
                .orElseThrow()
                .value();
    }

    private Expr equal(Expr one, Expr other) {
        return analysis.functions.inline("$1 = $2", List.of(one, other));
    }

    private <T> T within(@Nullable Expr only, @Nullable List<Plan> noted, Supplier<T> part) {
        Expr outerShard = shard;
        List<Plan> outerReads = reads;
        shard = only;
        reads = noted;
        try {
            return part.get();
        } finally {
            shard = outerShard;
            reads = outerReads;
        }
    }
}

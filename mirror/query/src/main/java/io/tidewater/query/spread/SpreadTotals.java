package io.tidewater.query.spread;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.micrometer.core.instrument.Counter;
import io.tidewater.base.NodeContext;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.pushdown.ScanConditions;
import io.tidewater.dialect.shape.PlainTotals;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.StoredValues;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.engine.spread.SpreadScans;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.scan.ColumnTotals;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.vector.LongVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Has all query nodes work out the counts, sums and bounds of a scan that is too large for the caches. */
public final class SpreadTotals {
    private record Planned(PlainTotals totals, SpreadScans.Planned scan) {}

    private final SpreadScans scans;
    private final QueryEngine engine;
    private final Counter runs;
    private final Cache<QueryPlan, Optional<PlainTotals>> forms =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    public SpreadTotals(NodeContext context, SpreadScans scans, QueryEngine engine) {
        this.scans = scans;
        this.engine = engine;
        runs = context.metrics().counter("spread_scans");
    }

    public boolean suits(BoundQuery query) {
        return plan(query).isPresent();
    }

    /** Empty if the query is of another kind. */
    public Optional<HeldRows> answer(BoundQuery query) {
        return plan(query).map(planned -> answer(planned, query));
    }

    private Optional<Planned> plan(BoundQuery query) {
        QueryPlan plan = query.plan();
        PlainTotals form = plan.isRepeatable() && plan.translation().scans().size() == 1
                ? forms.get(
                                plan,
                                _ -> PlainTotals.of(plan.translation().plan())
                                        .filter(_ -> plan.compiled().isPresent()))
                        .orElse(null)
                : null;
        if (form == null) {
            return Optional.empty();
        }
        int tableId = Objects.requireNonNull(
                        plan.namespace().mirrored(form.scan().table()))
                .schema()
                .id();
        Filter filter;
        try {
            filter = ScanConditions.filter(form.scan(), form.conditions(), Evaluator.of(query.execution()));
        } catch (PgException _) {
            // The engine decides whether an operand that fails is needed at all.
            return Optional.empty();
        }
        return scans.plan(query.scope().snapshot(), ScanRequest.of(tableId, columnIds(form), filter))
                .filter(scan -> scan.split().columns().stream()
                                .allMatch(column -> column.type().isLong())
                        && scan.split().filter().conditions().noneMatch(SpreadTotals::mayHaveIndex))
                .map(scan -> new Planned(form, scan));
    }

    private HeldRows answer(Planned planned, BoundQuery query) {
        PlainTotals form = planned.totals();
        return engine.runInJava(
                query.running(), query.plan().translation().plan().slots(), () -> {
                    runs.increment();
                    ColumnTotals totals = scans.totals(planned.scan(), query.running());
                    @Nullable
                    Object[] row = form.totals().stream()
                            .map(total -> value(total, form, totals))
                            .toArray();
                    return CompiledQuery.of(form.lastSteps())
                            .finish(Collections.singletonList(row), Evaluator.of(query.execution()));
                });
    }

    private static List<Integer> columnIds(PlainTotals form) {
        return form.totals().stream()
                .flatMap(total -> total.argument().slots().stream())
                .map(slot -> form.scan().column(slot).id())
                .distinct()
                .toList();
    }

    private static long bigint(BigInteger sum) {
        if (sum.bitLength() >= Long.SIZE) {
            throw new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
        }
        return sum.longValue();
    }

    private static boolean mayHaveIndex(Predicate.OnColumn condition) {
        return condition instanceof Predicate.Within within && within.values().listed() >= 0;
    }

    private static @Nullable Object value(Shape.Total total, PlainTotals form, ColumnTotals totals) {
        if (!(total.argument() instanceof Slot slot)) {
            return totals.rows();
        }
        ColumnTotals.OfColumn column =
                totals.column(columnIds(form).indexOf(form.scan().column(slot).id()));
        if (total.fold() != Shape.Fold.COUNT && column.count() == 0) {
            return null;
        }
        SqlType type = total.slot().type();
        return switch (total.fold()) {
            case FLOAT_SUM, FLOAT_AVG -> throw new IllegalArgumentException("Not a plain total: " + total);
            case COUNT -> column.count();
            case SUM ->
                type.is(Kind.NUMERIC)
                        ? new BigDecimal(
                                column.sum(),
                                slot.type().isFixed() ? slot.type().scale() : 0)
                        : (Object) bigint(column.sum());
            case MIN -> StoredValues.read(LongVector.of(column.min()), 0, slot.type());
            case MAX -> StoredValues.read(LongVector.of(column.max()), 0, slot.type());
        };
    }
}

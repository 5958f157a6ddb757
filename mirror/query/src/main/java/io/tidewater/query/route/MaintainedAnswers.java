package io.tidewater.query.route;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Counter;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Work;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.duckdb.Carriers;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.shape.ShapedParts;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.result.Answer;
import io.tidewater.follow.Database;
import io.tidewater.maintained.KeptShape;
import io.tidewater.maintained.MaintainedQueries;
import io.tidewater.maintained.Statement;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.system.SystemRows;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.TableSchema;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers recurring queries from their shapes. */
public final class MaintainedAnswers {
    /** A part with more rows than this is left to the engine, which may not need them all. */
    private static final int MAX_HANDED_ROWS = 100_000;

    record Part(Statement statement, QueryPlan plan, Relation.Table table) {}

    /** @param rest null if the query has no parts that have shapes, or has a shape as a whole */
    public record Form(
            Statement whole, List<Part> parts, @Nullable QueryPlan rest) {}

    private final MaintainedQueries shapes;
    private final QueryEngine engine;
    private final SpotChecks checks;
    private final Counter hits;

    private final Cache<QueryPlan, Form> forms =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    public MaintainedAnswers(NodeContext context, MaintainedQueries shapes, QueryEngine engine) {
        this.shapes = shapes;
        this.engine = engine;
        checks = new SpotChecks(context, engine, shapes.policy().checkPause());
        hits = context.metrics().counter("maintained_answers", "Queries answered from a maintained state.");
    }

    /**
     * Fills {@code tidewater.shapes}. A statement may hold anybody's values, and a shape's size tells how many rows of all
     * tenants meet its conditions, so only the owner sees those.
     */
    public void list(Client viewer, SystemRows out) {
        boolean isOwner = viewer.user().equals(ClusterConfig.OWNER);
        for (KeptShape.Report shape : shapes.reports()) {
            out.add()
                    .with("id", shape.id())
                    .with("database", shape.database())
                    .with("query", isOwner ? shape.sql().strip() : null)
                    .with("state", shape.state())
                    .with("reason", isOwner ? Strings.emptyToNull(shape.reason()) : null)
                    .with("hits", shape.hits())
                    .with("misses", shape.misses())
                    .with("bytes", isOwner ? shape.bytes() : null)
                    .with("upkeep_seconds", shape.upkeep().toNanos() / 1e9)
                    .with("scan_seconds", shape.plainRun().toNanos() / 1e9);
        }
    }

    void noteQuery() {
        shapes.noteQuery();
    }

    /** Whether shapes here would answer it . Asking counts as no run. */
    public boolean hasAnswer(BoundQuery query) {
        Form form = forms.getIfPresent(query.plan());
        return form != null
                && isEligible(query)
                && (form.rest == null
                        ? form.whole.isKept(run(query))
                        : form.parts.stream().allMatch(part -> part.statement.isKept(run(query))));
    }

    /** Empty if neither the query nor any part of it has a shape. */
    public Optional<Form> formOf(BoundQuery query) {
        return Optional.of(query)
                .filter(this::isEligible)
                .map(this::form)
                .filter(form -> form.rest != null || form.whole.hasShape());
    }

    /** @param otherwise answers the query by scans, and raises whatever error it has */
    Answer answer(Form form, BoundQuery query, Function<BoundQuery, Answer> ofRest, Supplier<Answer> otherwise) {
        if (form.rest != null) {
            return fromParts(query, form.parts, () -> ofRest.apply(query.with(form.rest)), otherwise);
        }
        return form.whole.answer(
                run(query),
                (shape, rows) -> {
                    checks.offer(query, query.plan(), shape, rows);
                    Optional<Answer> held =
                            engine.hold(query.plan().translation().plan().slots(), rows, query.running());
                    held.ifPresent(_ -> hits.increment());
                    return held.orElseGet(otherwise);
                },
                otherwise);
    }

    /** A part sees a run only once those before it have answered, so their shapes are built in turn. */
    private Answer fromParts(BoundQuery query, List<Part> left, Supplier<Answer> rest, Supplier<Answer> otherwise) {
        if (left.isEmpty()) {
            hits.increment();
            return rest.get();
        }
        Part part = left.getFirst();
        return part.statement.answer(
                run(query),
                (shape, rows) -> {
                    Optional<SystemRows> handed = rows.size() > MAX_HANDED_ROWS
                            ? Optional.empty()
                            : Work.ifAffordable(() -> carried(part, rows.rows()));
                    if (handed.isEmpty()) {
                        return otherwise.get();
                    }
                    checks.offer(query, part.plan, shape, rows);
                    query.scope().supply(part.table, handed.get());
                    return fromParts(query, left.subList(1, left.size()), rest, otherwise);
                },
                otherwise);
    }

    private static SystemRows carried(Part part, List<@Nullable Object[]> rows) {
        List<Slot> slots = part.plan.translation().plan().slots();
        var carried = new SystemRows(part.table);
        for (@Nullable Object[] row : rows) {
            Work.charge(2 * Footprint.of(Arrays.asList(row)));
            carried.add();
            for (int i = 0; i < row.length; i++) {
                Object value = row[i];
                carried.with(
                        part.table.columns().get(i).name(),
                        value == null
                                ? null
                                : Carriers.write(value, slots.get(i).type()));
            }
        }
        return carried;
    }

    Statement.Verdict explain(BoundQuery query) {
        if (shapes.policy().memoryBytes() == 0) {
            return Statement.Verdict.no("query.maintained_memory is 0");
        }
        if (!isEligible(query)) {
            return Statement.Verdict.no("its answer depends on more than the rows of mirrored tables");
        }
        Form form = form(query);
        if (form.rest == null) {
            return form.whole.explain(run(query));
        }
        List<Statement.Verdict> parts = form.parts.stream()
                .map(part -> part.statement.explain(run(query)))
                .toList();
        return new Statement.Verdict(
                parts.stream().allMatch(Statement.Verdict::answers),
                parts.stream().map(Statement.Verdict::text).collect(Collectors.joining("; ", "in parts: ", "")));
    }

    private boolean isEligible(BoundQuery query) {
        return shapes.policy().memoryBytes() > 0
                && query.isRepeatableElsewhere()
                && !query.plan().translation().scans().isEmpty();
    }

    private Form form(BoundQuery query) {
        return forms.get(query.plan(), plan -> {
            Snapshot at = query.scope().snapshot();
            Statement whole = statement(plan, at);
            Optional<ShapedParts> found = whole.hasShape()
                    ? Optional.empty()
                    : ShapedParts.of(plan.translation().plan());
            try {
                return found.map(parts -> inParts(plan, whole, parts, at)).orElse(new Form(whole, List.of(), null));
            } catch (PgException _) {
                // A part may use a column that the whole never needs, and that cannot be translated.
                return new Form(whole, List.of(), null);
            }
        });
    }

    private Form inParts(QueryPlan plan, Statement whole, ShapedParts found, Snapshot at) {
        QueryPlan rest = plan.derived(found.rest());
        List<Relation.Table> read = Lists.transform(rest.translation().scans(), ScanPlan::table);
        List<Part> parts = found.parts().stream()
                .filter(part -> read.contains(part.table()))
                .map(part -> {
                    QueryPlan own = plan.derived(part.query());
                    return new Part(statement(own, at), own, part.table());
                })
                .toList();
        return new Form(whole, parts, parts.isEmpty() ? null : rest);
    }

    private Statement statement(QueryPlan plan, Snapshot at) {
        Map<Relation.Table, TableSchema> schemas = Maps.toMap(
                Lists.transform(plan.translation().scans(), ScanPlan::table),
                table ->
                        Objects.requireNonNull(plan.namespace().mirrored(table)).schema());
        return shapes.statement(plan.sql(), plan.translation(), schemas, at);
    }

    private Statement.Run run(BoundQuery query) {
        return new Statement.Run(
                Database.valueOf(query.scope().database().toUpperCase(Locale.ROOT)),
                query.scope().snapshot(),
                Evaluator.of(query.execution()),
                query.running(),
                query.plan().sizes().areMostKeysSmall(),
                query.scope()::moveOn,
                work -> engine.lookUp(query.running(), work));
    }
}

package io.tidewater.maintained;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.shape.NoShapeException;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.follow.Database;
import io.tidewater.pgsql.PgException;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A query that recurs, and its shapes. All translations that have the same plan and tables share one. */
public final class Statement {
    private static final int MAX_SHAPES = 32;
    private static final int MAX_PINNED_BYTES = 1 << 20;

    /** A run that a shape does not {@linkplain KeptShape#covers cover} goes to another, which must pay for itself. */
    private static final int SIBLINGS = 3;

    private record Variant(Database database, List<Boolean> switched, List<@Nullable Object> pinned, int sibling) {}

    private record Choice(Question question, @Nullable KeptShape kept) {}

    /**
     * One run of the query.
     *
     * @param othersAreSmall whether the runs for most keys have so few rows that they ask no shape
     * @param moveOn throws to start it again at a newer position, or returns if it must stay at this one
     * @param inTurn does a little work in one of the few places that keep a crowd from taking all cores
     */
    public record Run(
            Database database,
            Snapshot snapshot,
            Evaluator evaluator,
            RunningQuery query,
            boolean othersAreSmall,
            Runnable moveOn,
            Function<Supplier<Optional<CompiledQuery.Result>>, Optional<CompiledQuery.Result>> inTurn) {}

    private final MaintainedQueries node;
    final String sql;
    /** Tells statements apart that compute differently, in any process. */
    final String meaning;

    final Definitions definitions;

    private final Map<Relation.Table, TableSchema> schemas;
    private final @Nullable Shape shape;
    private final String obstacle;
    private final Cache<List<Boolean>, Shape> switchedShapes = Caffeine.newBuilder()
            .maximumSize(MAX_SHAPES)
            .executor(Runnable::run)
            .build();
    private final Map<Variant, KeptShape> shapes = new ConcurrentHashMap<>();

    /** @param schemas the mirrored table that each scan of the plan reads */
    Statement(
            MaintainedQueries node,
            String sql,
            Translation translation,
            Map<Relation.Table, TableSchema> schemas,
            Definitions definitions) {
        this.node = node;
        this.definitions = definitions;
        this.sql = sql;
        meaning = translation.sql();
        this.schemas = schemas;
        Shape found = null;
        String why = "";
        try {
            found = Shape.of(translation.plan());
        } catch (NoShapeException e) {
            why = String.valueOf(e.getMessage());
        }
        shape = found;
        obstacle = why;
    }

    public <T> T answer(Run run, BiFunction<KeptShape, CompiledQuery.Result, T> found, Supplier<T> plain) {
        if (shape == null) {
            return plain.get();
        }
        Choice choice;
        try {
            choice = choose(shape, run);
        } catch (RuntimeException _) {
            // A parameter's error is for the plain path to raise, if the query comes to it.
            return plain.get();
        }
        KeptShape kept = choice.kept;
        return kept == null ? plain.get() : kept.answer(choice.question, run, rows -> found.apply(kept, rows), plain);
    }

    /** Whether a run would be answered from a shape, and in words why or why not. */
    public record Verdict(boolean answers, String text) {
        public static Verdict no(String reason) {
            return new Verdict(false, "no, because " + reason);
        }
    }

    public Verdict explain(Run run) {
        if (shape == null) {
            return Verdict.no(obstacle);
        }
        KeptShape kept;
        try {
            kept = choose(shape, run).kept;
        } catch (NoShapeException | PgException e) {
            return Verdict.no(String.valueOf(e.getMessage()));
        }
        if (kept == null) {
            return Verdict.no("it has too many shapes already");
        }
        KeptShape.Report report = kept.report();
        return report.reason().isEmpty()
                ? new Verdict(true, "yes, as shape " + report.id())
                : new Verdict(false, "not now, because " + report.reason());
    }

    /** Whether a shape would answer the run. */
    public boolean isKept(Run run) {
        if (shape == null || shapes.isEmpty() || shapes.values().stream().noneMatch(KeptShape::isBuilt)) {
            return false;
        }
        try {
            Choice choice = choose(shape, run);
            return choice.kept != null && choice.kept.isBuilt() && choice.kept.covers(choice.question);
        } catch (NoShapeException | PgException _) {
            return false;
        }
    }

    public boolean hasShape() {
        return shape != null;
    }

    private Choice choose(Shape unset, Run run) {
        List<Boolean> switched = unset.switches().stream()
                .map(each -> run.evaluator.holds(List.of(each)))
                .toList();
        Shape set = switched.isEmpty() ? unset : switchedShapes.get(switched, unset::switchedTo);
        Question question = Question.of(set, run.evaluator);
        return new Choice(question, choose(set, switched, question, run));
    }

    Collection<KeptShape> shapes() {
        return shapes.values();
    }

    /** The running shape that reaches furthest, if that is far enough. Otherwise one to watch the run. */
    private @Nullable KeptShape choose(Shape unpinned, List<Boolean> switched, Question question, Run run) {
        List<@Nullable Object> pinned = new ArrayList<>(unpinned.pinned().size());
        unpinned.pinned().forEach(value -> pinned.add(run.evaluator.value(value)));
        if (Footprint.of(pinned) > MAX_PINNED_BYTES) {
            throw new NoShapeException("its parameters are too large to keep");
        }
        KeptShape widest = null;
        Variant free = null;
        for (int sibling = SIBLINGS - 1; sibling >= 0; sibling--) {
            var variant = new Variant(run.database, switched, pinned, sibling);
            KeptShape kept = shapes.get(variant);
            if (kept != null && kept.isBarred()) {
                return kept;
            } else if (kept == null || !kept.isRunning()) {
                free = variant;
            } else if (kept.covers(question) && (widest == null || isBetter(kept, widest))) {
                widest = kept;
            }
        }
        return widest != null || free == null ? widest : watching(free, unpinned);
    }

    private static boolean isBetter(KeptShape kept, KeptShape other) {
        return kept.isBuilding() == other.isBuilding() ? kept.floor() < other.floor() : other.isBuilding();
    }

    private @Nullable KeptShape watching(Variant variant, Shape unpinned) {
        if (shapes.size() >= MAX_SHAPES && !shapes.containsKey(variant)) {
            shapes.values().removeIf(kept -> !kept.isRunning() && !kept.isBarred());
            if (shapes.size() >= MAX_SHAPES) {
                return null;
            }
        }
        KeptShape watched = shapes.computeIfAbsent(variant, _ -> {
            Shape pinned = variant.pinned.isEmpty() ? unpinned : unpinned.pinnedTo(variant.switched, variant.pinned);
            List<TableSchema> read = pinned.tables().stream()
                    .map(table ->
                            Objects.requireNonNull(schemas.get(table.scan().table())))
                    .toList();
            return node.newShape(new Recurring(this, variant.database, pinned, read));
        });
        node.noteWatched(watched, this, Footprint.of(variant.pinned));
        return watched;
    }

    /** Lets go of a shape's parameters, unless it runs or is barred. */
    void forget(KeptShape kept) {
        if (!kept.isRunning() && !kept.isBarred()) {
            shapes.values().remove(kept);
        }
    }
}

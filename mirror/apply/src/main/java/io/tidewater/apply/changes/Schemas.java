package io.tidewater.apply.changes;

import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** The tables' shapes at the end of some spans that follow the applied position. */
public final class Schemas {
    private final MirrorState state;
    private final Map<Integer, TableSchema> defined = new HashMap<>();
    private final Set<Integer> dropped = new HashSet<>();
    private final Set<Integer> succeeded = new HashSet<>();

    private Schemas(MirrorState state) {
        this.state = state;
    }

    public static Schemas after(MirrorState state, Iterable<Span> spans) {
        Schemas schemas = new Schemas(state);
        for (Span span : spans) {
            for (SchemaChange change : span.schemaChanges()) {
                switch (change) {
                    case SchemaChange.Define define -> schemas.defined.put(define.tableId(), define.table());
                    case SchemaChange.Drop drop -> schemas.dropped.add(drop.tableId());
                    case SchemaChange.Succession succession -> schemas.succeeded.add(succession.predecessorId());
                    case SchemaChange.Copying _, SchemaChange.OfDatabase _ -> {}
                }
            }
        }
        return schemas;
    }

    /** All steps of each table that still exists, in ascending order of id. */
    public List<SegmentMerger.Stretch> stretches(List<Span> spans) {
        return stretches(spans, id -> !dropped.contains(id));
    }

    /** The same, with the tables whose feeds a new copy goes on with. */
    List<SegmentMerger.Stretch> stretchesOfFeeds(List<Span> spans) {
        return stretches(spans, this::keepsFeed);
    }

    /** For each other table, one truncation at its last entry. That tells who has missed some of its feed. */
    Stream<TableSteps> endsOfDroppedFeeds(List<Span> spans) {
        return stretches(spans, id -> !keepsFeed(id)).stream()
                .map(stretch -> new TableSteps(
                        stretch.table().id(),
                        List.of(new Truncation(
                                stretch.steps().stream().map(Step::lastCommit).reduce(Commit.NONE, Commit::orLater),
                                0))));
    }

    private boolean keepsFeed(int id) {
        return !dropped.contains(id) || succeeded.contains(id);
    }

    private List<SegmentMerger.Stretch> stretches(List<Span> spans, IntPredicate wanted) {
        Map<Integer, List<Step>> steps = new TreeMap<>();
        spans.stream()
                .flatMap(span -> span.tables().stream())
                .filter(table -> wanted.test(table.tableId()))
                .forEach(table -> steps.computeIfAbsent(table.tableId(), _ -> new ArrayList<>())
                        .addAll(table.steps()));
        return steps.entrySet().stream()
                .map(table -> new SegmentMerger.Stretch(schema(table.getKey()), table.getValue()))
                .toList();
    }

    private TableSchema schema(int id) {
        return Objects.requireNonNullElseGet(
                defined.get(id), () -> state.table(id).schema());
    }
}

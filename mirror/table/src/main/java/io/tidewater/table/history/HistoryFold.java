package io.tidewater.table.history;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import io.tidewater.base.NamePatterns;
import io.tidewater.base.Position;
import io.tidewater.table.access.Grants;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.LostLog;
import io.tidewater.table.schema.MaterializedViews;
import io.tidewater.table.schema.Predecessor;
import io.tidewater.table.schema.Refill;
import io.tidewater.table.schema.Superseded;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Span;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.Mask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * Takes the histories through one entry of the version log. All that a round of apply deletes becomes a debt, so apply itself does
 * nothing for them.
 */
public final class HistoryFold {
    private final MirrorState before;
    private String choice;
    private List<Commit> marks;
    private TreePMap<Integer, TableHistory> histories;
    private Attributes database;
    private Watermark reached;

    /** By the ids of tables, what the spans so far have said of them. */
    private final Map<Integer, TableSchema> defined = new HashMap<>();

    private final Map<Integer, Boolean> copying = new HashMap<>();
    private final Set<Integer> dropped = new HashSet<>();

    /** By the ids of copies with a history, in order. */
    private final Map<Integer, List<Step>> steps = new HashMap<>();

    /** The copies that new ones have replaced, in order, each with the commit that did. */
    private final Map<Integer, Milestone> retired = new LinkedHashMap<>();

    /** Those of them whose steps in the span at hand are not what happened. */
    private final Set<Integer> lostSteps = new HashSet<>();

    private HistoryFold(MirrorState before) {
        this.before = before;
        choice = before.histories().choice();
        marks = before.histories().marks();
        histories = before.histories().tables();
        database = before.database();
        reached = before.applied().head();
    }

    /** @param spans those that the entry applies */
    public static Histories after(MirrorState before, List<Span> spans, List<Change> changes) {
        List<HistoryEdit> edits = changes.stream()
                .flatMap(change -> change instanceof Change.HistoryEdited(var edit) ? Stream.of(edit) : Stream.empty())
                .toList();
        if (edits.isEmpty() && (spans.isEmpty() || before.histories().isOff())) {
            return before.histories();
        }
        checkState(edits.isEmpty() || spans.isEmpty(), "An entry both applies spans and edits histories");
        var fold = new HistoryFold(before);
        edits.forEach(fold::take);
        return fold.through(spans, changes, true);
    }

    /** As if these spans had been applied, and had left the target files alone. Their segments are all in debts of their own. */
    public static Histories foreseen(MirrorState version, Iterable<Span> spans) {
        return version.histories().isOff()
                ? version.histories()
                : new HistoryFold(version).through(spans, List.of(), false);
    }

    private Histories through(Iterable<Span> spans, List<Change> changes, boolean isApplied) {
        spans.forEach(this::follow);
        if (!steps.isEmpty() || !retired.isEmpty()) {
            owe(changes, isApplied);
        }
        if (isApplied) {
            // A table that has been renamed into the choice begins here.
            defined.values().forEach(this::beginIfChosen);
        }
        return before.histories().with(choice, marks, histories);
    }

    private void take(HistoryEdit edit) {
        switch (edit) {
            case HistoryEdit.Chosen(String tables) -> {
                choice = tables;
                before.tables().values().forEach(table -> beginIfChosen(table.schema()));
            }
            case HistoryEdit.Marked(List<Commit> newMarks) -> {
                marks = newMarks;
                histories
                        .values()
                        .forEach(history ->
                                put(history.from(newMarks.getFirst().position().value())));
            }
            case HistoryEdit.Dropped(int firstId) -> {
                TableSchema table = history(firstId).table();
                histories = histories.minus(firstId);
                beginIfChosen(table);
            }
            case HistoryEdit.Paid paid -> put(history(paid.firstId()).after(paid));
            case HistoryEdit.Rewritten rewritten ->
                put(history(rewritten.firstId()).after(rewritten));
        }
    }

    private void beginIfChosen(TableSchema table) {
        if (exists(table.id()) && isNewlyChosen(table)) {
            put(settled(TableHistory.of(table), Milestone.at(reached)));
        }
    }

    private boolean isNewlyChosen(TableSchema table) {
        return !histories.containsKey(Grants.firstId(table))
                && NamePatterns.matchTable(choice, table.namespace(), table.name());
    }

    private void follow(Span span) {
        // Any commit of the span came after the time up to which the mirror had them all.
        long earliest =
                Math.max(reached.commitTimeMicros(), reached.sources().isEmpty() ? reached.freshAsOfMicros() : 0);
        long latest = span.end().head().commitTimeMicros();
        var start = new Milestone(reached.position().value() + 1, Math.min(earliest, latest), latest);
        Map<Position, List<SchemaChange>> commits = span.schemaChanges().stream()
                .collect(Collectors.groupingBy(SchemaChange::position, TreeMap::new, Collectors.toList()));
        lostSteps.clear();
        commits.forEach((position, changes) -> follow(
                changes,
                position.equals(span.end().position())
                        ? Milestone.at(span.end().head())
                        : new Milestone(position.value(), start.earliest(), latest),
                start));
        for (TableSteps table : span.tables()) {
            int id = table.tableId();
            if (!lostSteps.contains(id)
                    && (retired.containsKey(id) || historyOf(id).isPresent())) {
                steps.computeIfAbsent(id, _ -> new ArrayList<>()).addAll(table.steps());
            }
        }
        reached = span.end().head();
    }

    /** @param start the first position of the commit's span */
    private void follow(List<SchemaChange> changes, Milestone commit, Milestone start) {
        Map<Integer, SchemaChange.Succession> successions = new HashMap<>();
        changes.forEach(change -> {
            if (change instanceof SchemaChange.Succession succession) {
                successions.put(succession.tableId(), succession);
            }
        });
        Set<Integer> touched = new LinkedHashSet<>();
        for (SchemaChange change : changes) {
            switch (change) {
                case SchemaChange.Define(var _, TableSchema table) -> {
                    define(table, Optional.ofNullable(successions.get(table.id())), commit, start);
                    touched.add(Grants.firstId(table));
                }
                case SchemaChange.Copying(var _, int id, boolean isCopying) -> {
                    copying.put(id, isCopying);
                    schemaOf(id).map(Grants::firstId).ifPresent(touched::add);
                }
                case SchemaChange.Drop(var _, int id) -> {
                    dropped.add(id);
                    schemaOf(id).map(Grants::firstId).ifPresent(touched::add);
                }
                case SchemaChange.OfDatabase described -> {
                    Attributes earlier = database;
                    database = described.change().applyTo(earlier);
                    histories.forEach(
                            (firstId, history) -> lossBetween(earlier, SourceScope.ofId(firstId), commit, start)
                                    .ifPresent(first -> {
                                        put(history.close(first));
                                        touched.add(firstId);
                                    }));
                }
                case SchemaChange.Succession _ -> {}
            }
        }
        for (int firstId : touched) {
            TableHistory history = histories.get(firstId);
            if (history != null && !exists(history.table().id())) {
                leave(history, commit, start);
            } else if (history != null) {
                put(settled(history, commit));
            }
        }
    }

    /** A table that stays at the source may return, as one does that was unlogged or withheld for a while. */
    private void leave(TableHistory history, Milestone commit, Milestone start) {
        TableSchema table = history.table();
        if (table.attributes().get(LostLog.OF_TABLE).isEmpty()) {
            histories = histories.minus(Grants.firstId(table));
        } else {
            put(retire(history, commit, start, false));
        }
    }

    /** Compaction keeps a copy's last changes only for a succession, and leaves that out if the store has lost some of them. */
    private TableHistory retire(TableHistory history, Milestone commit, Milestone start, boolean hasSuccession) {
        int id = history.table().id();
        if (schemaOf(id).isPresent() && retired.putIfAbsent(id, commit) == null && !hasSuccession) {
            lostSteps.add(id);
        }
        return history.close(hasSuccession ? commit : start);
    }

    /** The first of a source's commits that never reached the mirror, if this one tells of any. */
    private Optional<Milestone> lossBetween(Attributes earlier, int source, Milestone commit, Milestone start) {
        if (isSuperseded(earlier, source) != isSuperseded(database, source)) {
            return Optional.of(new Milestone(start.position(), reached.commitTimeMicros(), commit.latest()));
        }
        // A further source's lost commits have no positions of the mirror.
        Commit last =
                source == 0 && LostLog.liesBetween(earlier, database) ? LostLog.after(earlier, database) : Commit.NONE;
        return last.equals(Commit.NONE)
                ? Optional.empty()
                : Optional.of(new Milestone(
                        Math.min(last.position().value() + 1, commit.position()), last.timeMicros(), commit.latest()));
    }

    private static boolean isSuperseded(Attributes database, int source) {
        return Superseded.of(database, source).isPresent()
                || Superseded.of(database).equals(Optional.of(Superseded.BUCKET));
    }

    private void define(
            TableSchema table, Optional<SchemaChange.Succession> succession, Milestone commit, Milestone start) {
        boolean isNew = schemaOf(table.id()).isEmpty();
        defined.put(table.id(), table);
        TableHistory history = histories.get(Grants.firstId(table));
        if (history == null) {
            if (isNew && isNewlyChosen(table)) {
                put(TableHistory.of(table));
            }
        } else if (history.table().id() == table.id()) {
            put(history.with(history.schemas().defined(table, commit)));
        } else if (isNew) {

            TableSchema old = history.table();
            Optional<Predecessor> readAs =
                    succession.filter(it -> it.predecessorId() == old.id()).map(SchemaChange.Succession::predecessor);
            put(retire(history, commit, start, readAs.isPresent())
                    .with(history.schemas().succeeded(table, readAs.orElseGet(() -> unchanged(old, table)), commit)));
        }
    }

    /** Vouches only for the columns that are the same in both, and for those that are in all ways new. */
    private static Predecessor unchanged(TableSchema old, TableSchema heir) {
        Map<Integer, Column> columns = new TreeMap<>();
        for (Column column : heir.columns()) {
            Predicate<Column> isInPlace = it -> Column.place(it.id()) == Column.place(column.id());
            old.column(column.name())
                    .or(() -> old.columns().stream().filter(isInPlace).findFirst())
                    .map(it -> isInPlace.test(it)
                                    && it.name().equals(column.name())
                                    && it.type().equals(column.type())
                            ? it
                            : Predecessor.unknown(column))
                    .ifPresent(it -> columns.put(column.id(), it));
        }
        return new Predecessor(columns, old.keyColumnIds());
    }

    private TableHistory settled(TableHistory history, Milestone commit) {
        TableSchema table = history.table();
        TableState applied = before.tables().get(table.id());
        boolean isClosed = copying.getOrDefault(table.id(), applied != null && applied.copying())
                || Refill.isAwaitedIn(table)
                || MaterializedViews.isUnpopulated(table)
                || isSuperseded(database, SourceScope.ofId(table.id()));
        return isClosed ? history.close(commit) : history.open(commit);
    }

    private void owe(List<Change> changes, boolean isApplied) {
        ListMultimap<Integer, EndedRows> ended = ArrayListMultimap.create();
        Map<Extent, TargetFile> adopted = new HashMap<>();
        for (Change change : changes) {
            switch (change) {
                case Change.FileAdded(int id, TargetFile file)
                when steps.containsKey(id) -> adopted.put(Extent.of(file.file()), file);
                case Change.FileRemoved(int id, long file)
                when steps.containsKey(id) ->
                    ended.put(id, rest(before.table(id).file(file)));
                case Change.RowsDeleted(int id, long file, Mask rows)
                when steps.containsKey(id) ->
                    ended.put(id, new EndedRows.Some(before.table(id).file(file).file(), rows));
                default -> {}
            }
        }
        for (int id : Sets.union(retired.keySet(), steps.keySet())) {
            List<EndedRows> rows = new ArrayList<>(ended.get(id));
            List<Step> enders = new ArrayList<>();
            for (Step step : steps.getOrDefault(id, List.of())) {
                if (step instanceof Segment segment) {
                    TargetFile file = adopted.get(Extent.of(segment.file()));
                    rows.add(
                            file == null
                                    ? new EndedRows.All(segment)
                                    : new EndedRows.Some(
                                            segment.file(), file.deletes().recent()));
                }
                if (!(step instanceof Segment segment) || segment.kind() == Segment.Kind.REWRITES) {
                    enders.add(step);
                }
            }
            Milestone end = retired.get(id);
            if (end != null) {
                Stream.ofNullable(before.tables().get(id))
                        .flatMap(table -> table.files().values().stream())
                        .forEach(file -> rows.add(rest(file)));
                enders.add(new Truncation(new Commit(new Position(end.position()), end.latest()), Long.MAX_VALUE));
            }
            rows.removeIf(some -> some.count() == 0);
            TableHistory history = histories.get(Grants.firstId(schemaOf(id).orElseThrow()));
            if (history != null
                    && history.schemas().hasCopy(id)
                    && !(rows.isEmpty() && (isApplied || enders.isEmpty()))) {
                var debt = new Debt(
                        id,
                        List.copyOf(rows),
                        List.copyOf(enders),
                        before.applied().position().value(),
                        Milestone.at(reached));
                put(history.owing(debt, isApplied));
            }
        }
    }

    private static EndedRows rest(TargetFile file) {
        return new EndedRows.Rest(file.file(), file.deletes());
    }

    private Optional<TableSchema> schemaOf(int id) {
        return Optional.ofNullable(defined.get(id))
                .or(() -> Optional.ofNullable(before.tables().get(id)).map(TableState::schema));
    }

    private boolean exists(int id) {
        return !dropped.contains(id) && schemaOf(id).isPresent();
    }

    private Optional<TableHistory> historyOf(int id) {
        return schemaOf(id)
                .map(table -> histories.get(Grants.firstId(table)))
                .filter(history -> history.table().id() == id);
    }

    private TableHistory history(int firstId) {
        return requireNonNull(histories.get(firstId), () -> "Table %d has no history".formatted(firstId));
    }

    private void put(TableHistory history) {
        histories = histories.plus(Grants.firstId(history.table()), history);
    }
}

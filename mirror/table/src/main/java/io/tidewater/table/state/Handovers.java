package io.tidewater.table.state;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Position;
import io.tidewater.table.filter.Gap;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.schema.LostLog;
import io.tidewater.table.schema.MissedChanges;
import io.tidewater.table.schema.TableSchema;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.pcollections.TreePMap;

/** Follows the tables of one span as they take names, give them up, and pass their feeds to new copies. */
final class Handovers {
    private final Span span;
    private final Map<Position, Commit> copiesOfAll;
    private final Map<Integer, TableState> before;
    private final Map<Integer, SchemaChange.Succession> byPredecessor = new HashMap<>();
    private final Map<Integer, TableSchema> named = new HashMap<>();
    private final Map<Integer, Boolean> copying = new HashMap<>();
    private final long startMicros;
    private TreePMap<Integer, TableState> tables;
    private VacatedNames vacated;

    /**
     * @param tables with the span's definitions and steps, and still with those that it drops
     * @param copiesOfAll the span's commits that follow a loss of the log, in order, each with a commit before that loss
     * @param startMicros the time of the last commit before the span
     */
    Handovers(
            Span span,
            Map<Integer, TableState> before,
            TreePMap<Integer, TableState> tables,
            VacatedNames vacated,
            Map<Position, Commit> copiesOfAll,
            long startMicros) {
        this.startMicros = startMicros;
        this.copiesOfAll = copiesOfAll;
        this.span = span;
        this.before = before;
        this.tables = tables;
        this.vacated = vacated;
        for (SchemaChange change : span.schemaChanges()) {
            if (change instanceof SchemaChange.Succession succession) {
                byPredecessor.put(succession.predecessorId(), succession);
            }
        }
    }

    TreePMap<Integer, TableState> tables() {
        return tables;
    }

    VacatedNames vacated() {
        return vacated;
    }

    /** @param discard takes each dropped table, less what it has passed on */
    void follow(Consumer<TableState> discard) {
        for (SchemaChange change : span.schemaChanges()) {
            if (change instanceof SchemaChange.Define(Position position, TableSchema schema)) {
                define(schema, position);
            } else if (change instanceof SchemaChange.Drop(Position position, int id) && tables.containsKey(id)) {
                discard.accept(drop(id, position));
            } else if (change instanceof SchemaChange.Copying(Position position, int id, boolean isCopying)
                    && tables.containsKey(id)) {
                if (!isCopying(id)) {
                    close(id, position);
                }
                copying.put(id, isCopying);
            }
        }
        copiesOfAll.forEach(this::loseLog);
        if (!copiesOfAll.isEmpty()) {
            vacated = vacated.map(vacancy -> afterLosses(vacancy, span.end().position()));
        }
    }

    /** From this commit on, the table's changes may fail to reach its feed. */
    private void close(int id, Position position) {
        Feed feed = table(id).feed();
        var last = new Commit(new Position(position.value() - 1), startMicros);
        tables = tables.plus(id, table(id).with(feed.with(feed.past().closingAfter(last))));
    }

    private boolean isCopying(int id) {
        return copying.getOrDefault(id, before.containsKey(id) && before.get(id).copying());
    }

    /** A table that was copied there after a loss of the log may lack entries just before. */
    private void loseLog(Position copy, Commit after) {
        for (TableSteps steps : span.tables()) {
            int holder = lastCopy(steps.tableId());
            if (tables.containsKey(holder) && restartAt(steps.tableId(), copy).isPresent()) {
                Commit through = justBefore(steps.tableId(), copy);
                Commit known = after.orLater(table(holder).feed().lastEntryThrough(through.position()));
                // A restored bucket may lack more than the positions show.
                lose(
                        holder,
                        new FeedGaps.Gap(known.position().isBefore(through.position()) ? known : Commit.NONE, through));
            }
        }
    }

    private void lose(int id, FeedGaps.Gap gap) {
        tables = tables.plus(id, table(id).with(table(id).feed().missing(gap)));
    }

    private Commit justBefore(int id, Position position) {
        return new Commit(
                new Position(position.value() - 1),
                restartAt(id, position)
                        .map(commit -> commit.timeMicros() - 1)
                        .orElse(span.end().head().commitTimeMicros()));
    }

    /** While the log was lost, a table may have had entries under a name that is vacant afterwards. */
    private VacatedNames.Vacancy afterLosses(VacatedNames.Vacancy vacancy, Position through) {
        Commit lastEntry = copiesOfAll.keySet().stream()
                .filter(copy -> vacancy.since().position().isAtOrBefore(copy) && copy.isAtOrBefore(through))
                .map(copy -> new Commit(
                        new Position(copy.value() - 1), span.end().head().commitTimeMicros()))
                .reduce(vacancy.lastEntry(), Commit::orLater);
        return new VacatedNames.Vacancy(vacancy.tableId(), lastEntry, vacancy.since(), vacancy.unwatched());
    }

    private void define(TableSchema schema, Position position) {
        boolean existed = named.containsKey(schema.id()) || before.containsKey(schema.id());
        if (!existed || !lastName(schema.id()).hasNameOf(schema)) {
            if (existed) {
                leave(schema.id(), position, false);
            }
            take(schema, position);
        }
        if (existed && !isCopying(schema.id()) && Gap.isListedIn(schema) && !Gap.isListedIn(lastName(schema.id()))) {
            close(schema.id(), position);
        }
        named.put(schema.id(), schema);
        MissedChanges.of(schema).ifPresent(when -> lose(schema.id(), gapOf(when, schema.id(), position)));
    }

    private FeedGaps.Gap gapOf(MissedChanges when, int id, Position position) {
        return switch (when) {
            case WHILE_CLOSED ->
                new FeedGaps.Gap(
                        table(id).feed().past().closedAfter(),
                        new Commit(position, span.end().head().commitTimeMicros()));
            case WHILE_UNWATCHED -> FeedGaps.Gap.upTo(justBefore(id, position));
            case BEFORE_THE_FEED -> FeedGaps.Gap.presumedUpTo(new Position(position.value() - 1));
        };
    }

    private TableState drop(int id, Position position) {
        boolean losesChanges =
                table(id).schema().attributes().get(LostLog.OF_TABLE).isPresent();
        if (table(id).copying() && (losesChanges || copiesOfAll.containsKey(position))) {
            lose(id, new FeedGaps.Gap(table(id).feed().past().closedAfter(), justBefore(id, position)));
        }
        leave(id, position, losesChanges);
        TableState table = table(id);
        tables = tables.minus(table.id());
        SchemaChange.Succession succession = byPredecessor.get(table.id());
        if (succession == null) {
            return table;
        }
        TableState heir = table(succession.tableId());
        tables = tables.plus(heir.id(), heir.with(table.feed().continuedBy(heir.feed(), succession.predecessor())));
        return table.with(Feed.startingAt(position));
    }

    private void leave(int id, Position position, boolean unwatched) {
        vacated = vacated.plus(
                lastName(id),
                new VacatedNames.Vacancy(
                        id,
                        table(id).feed().lastEntryThrough(position),
                        new Commit(position, span.end().head().commitTimeMicros()),
                        unwatched));
    }

    /** A reader who has all entries of the name's last table can go on only if a truncation voids that table's rows. */
    private void take(TableSchema schema, Position position) {
        int id = schema.id();
        vacated.find(schema)
                .filter(last -> lastCopy(last.tableId()) != lastCopy(id))
                .map(last -> afterLosses(last, new Position(position.value() - 1)))
                .ifPresent(last -> {
                    Commit missing = restartAt(id, position).isPresent()
                            ? last.lastEntry()
                            : last.since().orLater(last.lastEntry());
                    lose(id, FeedGaps.Gap.upTo(missing));
                    if (last.unwatched() && last.since().position().isBefore(position)) {
                        lose(id, FeedGaps.Gap.upTo(justBefore(id, position)));
                    }
                });
        vacated = vacated.minus(schema);
    }

    /** The commit there, if it truncates the table or a later copy of it. */
    private Optional<Commit> restartAt(int id, Position position) {
        SchemaChange.Succession next = byPredecessor.get(id);
        return truncationAt(id, position)
                .or(() -> next == null ? Optional.empty() : restartAt(next.tableId(), position));
    }

    private Optional<Commit> truncationAt(int id, Position position) {
        return span.steps(id).stream()
                .filter(step ->
                        step instanceof Truncation && step.lastPosition().equals(position))
                .map(Step::lastCommit)
                .findFirst();
    }

    private int lastCopy(int id) {
        SchemaChange.Succession next = byPredecessor.get(id);
        return next == null ? id : lastCopy(next.tableId());
    }

    private TableSchema lastName(int id) {
        TableSchema defined = named.get(id);
        return defined != null ? defined : requireNonNull(before.get(id)).schema();
    }

    private TableState table(int id) {
        return requireNonNull(tables.get(id));
    }
}

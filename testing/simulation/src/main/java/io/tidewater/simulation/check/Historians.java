package io.tidewater.simulation.check;

import static io.tidewater.table.history.HistoryColumns.joined;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.history.HistorySnapshot;
import io.tidewater.scan.snapshot.AsOf;
import io.tidewater.scan.snapshot.MirrorSnapshot;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.simulation.model.Row;
import io.tidewater.simulation.model.Source;
import io.tidewater.simulation.model.Table;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** Checks each table's history against the model: all of its versions, and its rows at a past position or time. */
final class Historians {
    private static final List<String> CAUSES = List.of("update", "delete", "truncate");

    /** A version that has not ended, and the commit that made it. */
    private record Held(Row row, long since) {}

    private final Source source;
    private final RandomGenerator random;

    Historians(Source source, RandomGenerator random) {
        this.source = source;
        this.random = random;
    }

    /** Throws {@link ReadException} if a read fails clearly. */
    void check(MirrorSnapshot present) {
        long now = present.position().value();
        TreePMap<Integer, Table> tables = source.at(now).orElseThrow();
        for (Table table : tables.values()) {
            List<Column> columns = joined(table.schema().columns(), HistoryColumns.ALL);
            check(present, table.schema(), ScanRequest.Kind.HISTORY, columns, versionsOf(table));
        }
        if (tables.isEmpty()) {
            return;
        }
        long position = random.nextLong(1, now + 1);
        boolean byTime = random.nextBoolean();
        long then = position;
        while (source.at(then).isEmpty()) {
            then--;
        }
        for (Table table : tables.values()) {
            checkSpan(present, table, position, byTime);
        }
        HistorySnapshot past;
        try {
            past = HistorySnapshot.at(
                            byTime
                                    ? new AsOf.AtTime(source.commitTime(position))
                                    : new AsOf.AtPosition(new Position(position)),
                            present,
                            Cancellation.NONE)
                    .orElseThrow();
        } catch (ReadException e) {
            requireDoubtedTime(e, byTime);
            return;
        }
        for (TableSchema shown : past.tables()) {
            Table model = source.at(then).orElseThrow().get(shown.id());
            try {
                checkPast(
                        past,
                        shown,
                        model,
                        requireNonNull(tables.get(shown.id())).schema());
            } catch (ReadException e) {
                // A table's creation has no time of its own.
                if (e.reason() != ReadException.Reason.EXPIRED || (model != null && !byTime)) {
                    requireDoubtedTime(e, byTime);
                }
            }
        }
    }

    /** As a user would ask the history for the rows of one position or time. */
    private void checkSpan(MirrorSnapshot present, Table table, long position, boolean byTime) {
        long bound = byTime ? source.commitTime(position) : position;
        Column from = byTime ? HistoryColumns.FROM_TIME : HistoryColumns.FROM_POSITION;
        Column to = byTime ? HistoryColumns.TO_TIME : HistoryColumns.TO_POSITION;
        List<Column> columns = table.schema().columns();
        int start = columns.size() + HistoryColumns.ALL.indexOf(from);
        ScanRequest request = ScanRequest.of(
                        table.schema().id(),
                        Lists.transform(columns, Column::id),
                        Filter.below(from.id(), new Value.OfLong(bound), true))
                .narrowed(
                        ScanRequest.Kind.HISTORY,
                        Filter.or(Filter.above(to.id(), new Value.OfLong(bound), false), new Filter.IsNull(to.id())));
        Promise.requireSameRows(
                Analysts.rowsOf(
                        present.scan(List.of(request), Cancellation.NONE).getFirst()),
                versionsOf(table).stream()
                        .filter(row -> ValueOrder.number(row.get(start).orElseThrow()) <= bound
                                && row.get(start + 1).stream().allMatch(end -> ValueOrder.number(end) > bound))
                        .map(row -> row.subList(0, columns.size()))
                        .toList(),
                "the history of %s where %s".formatted(table.schema().name(), request.filter()));
    }

    private static void requireDoubtedTime(ReadException e, boolean byTime) {
        if (e.reason() != ReadException.Reason.NO_SUCH_POSITION || !byTime) {
            throw e;
        }
    }

    private void checkPast(HistorySnapshot past, TableSchema shown, @Nullable Table model, TableSchema present) {
        List<Column> kept = shown.columns().stream()
                .filter(column -> present.column(column.id()).isPresent())
                .toList();
        past.requireReadable(ScanRequest.of(shown.id(), List.of(), Filter.TRUE));
        Promise.PREFIX.require(model != null, "%s is shown before its creation", shown.name());
        Promise.PREFIX.require(
                names(shown).equals(names(requireNonNull(model).schema())),
                "%s is not as it was at position %s",
                names(shown),
                past.position());
        check(
                past,
                shown,
                ScanRequest.Kind.ROWS,
                kept,
                model.rows().values().stream().map(row -> row.under(kept)).toList());
    }

    private static List<String> names(TableSchema table) {
        return joined(List.of(table.name()), Lists.transform(table.columns(), Column::name));
    }

    private void check(
            Snapshot snapshot,
            TableSchema table,
            ScanRequest.Kind kind,
            List<Column> columns,
            List<List<Optional<Value>>> all) {
        Analysts.Condition condition = Analysts.Condition.draw(random, columns, all);
        ScanRequest request = ScanRequest.of(table.id(), Lists.transform(columns, Column::id), Filter.TRUE)
                .narrowed(kind, condition.filter());
        Promise.requireSameRows(
                Analysts.rowsOf(
                        snapshot.scan(List.of(request), Cancellation.NONE).getFirst()),
                all.stream().filter(condition.test()).toList(),
                "%s of %s at position %s where %s"
                        .formatted(kind, table.name(), snapshot.position(), condition.filter()));
    }

    /** Replays the table's changes a commit at a time. */
    private List<List<Optional<Value>>> versionsOf(Table table) {
        TableSchema schema = table.schema();
        List<List<Optional<Value>>> versions = new ArrayList<>();
        Map<List<Value>, Held> held = new HashMap<>();
        table.feed().stream()
                .collect(Collectors.groupingBy(Table.Event::position, TreeMap::new, Collectors.toList()))
                .forEach((position, events) -> {
                    Map<List<Value>, Held> before = new HashMap<>(held);
                    Map<List<Value>, Integer> causes = new HashMap<>();
                    for (Table.Event event : events) {
                        int cause = Math.max(0, CAUSES.indexOf(event.operation()));
                        if (event.operation().equals("truncate")) {
                            before.keySet().forEach(key -> causes.put(key, cause));
                            held.clear();
                            continue;
                        }
                        List<Value> key = event.row().key(schema);
                        causes.merge(key, cause, Math::max);
                        held.compute(key, (_, _) -> cause == 0 ? new Held(event.row(), position) : null);
                    }
                    before.forEach((key, ended) -> Optional.ofNullable(causes.get(key))
                            .ifPresent(cause ->
                                    versions.add(version(schema, ended, Optional.of(position), CAUSES.get(cause)))));
                });
        held.values().forEach(current -> versions.add(version(schema, current, Optional.empty(), "")));
        return versions;
    }

    private List<Optional<Value>> version(TableSchema table, Held held, Optional<Long> end, String cause) {
        return joined(
                held.row.under(table.columns()),
                List.of(
                        Optional.of(new Value.OfLong(held.since)),
                        end.map(Value.OfLong::new),
                        Optional.of(new Value.OfLong(source.commitTime(held.since))),
                        end.map(source::commitTime).map(Value.OfLong::new),
                        end.map(_ -> new Value.OfBytes(cause.getBytes(UTF_8)))));
    }
}

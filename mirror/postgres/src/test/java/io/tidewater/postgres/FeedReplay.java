package io.tidewater.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.split.Part;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Descent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Follows a table's feed from its start, as strictly as a consumer could. */
final class FeedReplay {
    private FeedReplay() {}

    /** Each key is inserted before it changes, and only while it is absent. The keys that are left are the table's. */
    static void assertLeadsToTable(Snapshot mirror, TableSchema table) {
        Set<List<Value>> keys = new HashSet<>();
        for (List<Value> change : changes(mirror, table, table.keyColumnIds(), ofPresentCopy(mirror, table))) {
            List<Value> key = change.subList(3, change.size());
            String operation = operation(change);
            boolean fits = switch (operation) {
                case "insert" -> keys.add(key);
                case "update" -> keys.contains(key);
                case "delete" -> keys.remove(key);
                default -> {
                    keys.clear();
                    yield true;
                }
            };
            assertThat(fits).as("%s of %s in %s", operation, key, table.name()).isTrue();
        }
        List<List<Value>> rows = read(mirror, ScanRequest.of(table.id(), table.keyColumnIds(), Filter.TRUE));
        assertThat(rows).hasSameSizeAs(keys).allMatch(keys::contains);
    }

    /** What the feed has after a position, in order. */
    static List<String> operationsAfter(Snapshot mirror, TableSchema table, long position) {
        return changes(mirror, table, List.of(), Filter.TRUE).stream()
                .filter(change -> number(change.getFirst()) > position)
                .map(FeedReplay::operation)
                .toList();
    }

    /** The distinct times of its commits, in the order of their positions. */
    static List<Long> times(Snapshot mirror, TableSchema table) {
        return changes(mirror, table, List.of(ChangeColumns.COMMIT_TIME.id()), Filter.TRUE).stream()
                .map(change -> number(change.getLast()))
                .distinct()
                .toList();
    }

    /** All that its entries show in the table's own columns. */
    static List<Value> values(Snapshot mirror, TableSchema table) {
        List<Integer> columns = table.columns().stream().map(Column::id).toList();
        return read(mirror, new ScanRequest(table.id(), true, columns, Filter.TRUE, null, List.of())).stream()
                .flatMap(List::stream)
                .toList();
    }

    /** What its entries show in a column that is held as text, without the nulls. */
    static List<String> texts(Snapshot mirror, TableSchema table, String name, Filter filter) {
        List<Integer> column = table.columns().stream()
                .filter(it -> it.name().equals(name))
                .map(Column::id)
                .toList();
        return read(mirror, new ScanRequest(table.id(), true, column, filter, null, List.of())).stream()
                .flatMap(List::stream)
                .flatMap(value -> value instanceof Value.OfBytes(byte[] text)
                        ? Stream.of(new String(text, UTF_8))
                        : Stream.empty())
                .toList();
    }

    /** As a reader asks who goes on from that position. */
    static int countAfter(Snapshot mirror, TableSchema table, long position) {
        return countBetween(mirror, table, position, Long.MAX_VALUE);
    }

    static int countBetween(Snapshot mirror, TableSchema table, long after, long through) {
        int id = ChangeColumns.POSITION.id();
        return read(
                        mirror,
                        new ScanRequest(
                                table.id(),
                                true,
                                List.of(id),
                                Filter.and(
                                        Filter.above(id, new Value.OfLong(after), false),
                                        Filter.below(id, new Value.OfLong(through), true)),
                                null,
                                List.of()))
                .size();
    }

    /** An earlier copy may have had another key. */
    private static Filter ofPresentCopy(Snapshot mirror, TableSchema table) {
        List<Part.Feed> parts =
                mirror
                        .plan(new ScanRequest(table.id(), true, List.of(), Filter.TRUE, null, List.of()))
                        .slices()
                        .stream()
                        .map(slice -> (Part.Feed) slice.part())
                        .toList();
        List<Part.Feed> own = parts.stream()
                .filter(part -> part.descent().equals(Descent.NONE))
                .toList();
        if (own.size() == parts.size()) {
            return Filter.TRUE;
        }
        var start = (Truncation) own.getFirst().step();
        var position = new Value.OfLong(start.commit().position().value());
        int id = ChangeColumns.POSITION.id();
        // With a test for null it names no start, so entries that a namesake lost in that commit do not fail it.
        return Filter.or(
                new Filter.IsNull(id),
                Filter.above(id, position, false),
                Filter.and(
                        Filter.equal(id, position),
                        Filter.above(ChangeColumns.SEQUENCE.id(), new Value.OfLong(start.sequence()), true)));
    }

    private static List<List<Value>> changes(Snapshot mirror, TableSchema table, List<Integer> values, Filter filter) {
        List<Integer> columns = new ArrayList<>(
                List.of(ChangeColumns.POSITION.id(), ChangeColumns.SEQUENCE.id(), ChangeColumns.OPERATION.id()));
        columns.addAll(values);
        List<List<Value>> changes = read(mirror, new ScanRequest(table.id(), true, columns, filter, null, List.of()));
        changes.sort(Comparator.<List<Value>>comparingLong(change -> number(change.get(0)))
                .thenComparingLong(change -> number(change.get(1))));
        return changes;
    }

    private static String operation(List<Value> change) {
        return new String(((Value.OfBytes) change.get(2)).bytes(), UTF_8);
    }

    private static long number(Value value) {
        return ((Value.OfLong) value).number();
    }

    private static List<List<Value>> read(Snapshot mirror, ScanRequest request) {
        List<List<Value>> rows = new ArrayList<>();
        Scan.Cursor cursor = mirror.scan(List.of(request), Cancellation.NONE)
                .getFirst()
                .open()
                .cursor();
        for (var batch = cursor.next(); batch != null; batch = cursor.next()) {
            for (int row = 0; row < batch.size(); row++) {
                int index = row;
                rows.add(batch.columns().stream()
                        .map(column -> column.value(index))
                        .toList());
            }
        }
        return rows;
    }
}

package io.tidewater.follow;

import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.schema.Values;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** The source's history as a plain list, and the answers that follow from replaying it. */
public final class Model {
    /** @param row by column id, with the columns that the table had then; a delete has its key alone */
    record Event(long position, long sequence, int tableId, String operation, Map<Integer, Value> row) {
        Value value(Column column) {
            int id = column.id();
            if (id == ChangeColumns.POSITION.id() || id == ChangeColumns.COMMIT_TIME.id()) {
                return new Value.OfLong(position);
            } else if (id == ChangeColumns.SEQUENCE.id()) {
                return new Value.OfLong(sequence);
            } else if (id == ChangeColumns.OPERATION.id()) {
                return new Value.OfBytes(operation.getBytes(StandardCharsets.UTF_8));
            }
            Value value = row.containsKey(id) || !hasRow()
                    ? row.get(id)
                    : column.initialDefault().orElse(null);
            return value == null ? null : Values.widen(value, column.type());
        }

        boolean hasRow() {
            return operation.equals("insert") || operation.equals("update");
        }

        List<Value> values(List<Column> columns) {
            return columns.stream().map(this::value).toList();
        }
    }

    private final List<Event> events = new ArrayList<>();
    private final Map<Integer, NavigableMap<Long, TableSchema>> schemas = new TreeMap<>();

    void add(Event event) {
        events.add(event);
    }

    /** A null schema drops the table. */
    void define(long position, int tableId, TableSchema schema) {
        schemas.computeIfAbsent(tableId, _ -> new TreeMap<>()).put(position, schema);
    }

    Set<Integer> tableIds() {
        return schemas.keySet();
    }

    List<TableSchema> tables(long position) {
        return tableIds().stream()
                .map(id -> table(id, position))
                .filter(Objects::nonNull)
                .toList();
    }

    TableSchema table(int tableId, long position) {
        var defined = schemas.get(tableId).floorEntry(position);
        return defined == null ? null : defined.getValue();
    }

    List<Event> changes(int tableId, long after, long through) {
        return events.stream()
                .filter(event -> event.tableId == tableId && event.position > after && event.position <= through)
                .toList();
    }

    /** For each row of the table, the change that made it. */
    List<Event> rows(TableSchema table, long position) {
        Map<List<Value>, Event> rows = new LinkedHashMap<>();
        List<Column> key = table.keyColumns();
        for (Event event : changes(table.id(), 0, position)) {
            switch (event.operation) {
                case "truncate" -> rows.clear();
                case "delete" -> rows.remove(event.values(key));
                default -> rows.put(event.values(key), event);
            }
        }
        return List.copyOf(rows.values());
    }

    /** The first rows by the column, and all that tie with the last of them. */
    static List<Event> best(List<Event> rows, Column column, TopN topN) {
        Comparator<Value> values =
                topN.descending() ? ValueOrder.of(column.type()).reversed() : ValueOrder.of(column.type());
        Comparator<Event> order = Comparator.comparing(
                row -> row.value(column),
                topN.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
        List<Event> sorted = rows.stream().sorted(order).toList();
        return sorted.stream()
                .filter(row ->
                        sorted.size() <= topN.limit() || order.compare(row, sorted.get((int) topN.limit() - 1)) <= 0)
                .toList();
    }

    public static boolean passes(Filter filter, Function<Column, Value> row, Function<Integer, Column> columns) {
        return switch (filter) {
            case Filter.And and -> and.terms().stream().allMatch(term -> passes(term, row, columns));
            case Filter.Or or -> or.terms().stream().anyMatch(term -> passes(term, row, columns));
            case Filter.OnColumn condition -> {
                Column column = columns.apply(condition.columnId());
                Value value = row.apply(column);
                yield value == null ? condition instanceof Filter.IsNull : passes(condition, column, value);
            }
        };
    }

    private static boolean passes(Filter.OnColumn condition, Column column, Value value) {
        Function<Value, Integer> versus = other -> ValueOrder.of(column.type()).compare(value, other);
        return switch (condition) {
            case Filter.IsNull _ -> false;
            case Filter.Ranges ranges ->
                ranges.startsInside()
                        == (ranges.edges().stream()
                                                .filter(edge -> versus.apply(edge) >= 0)
                                                .count()
                                        % 2
                                == 0);

            case Filter.In in -> in.values().stream().anyMatch(other -> versus.apply(other) == 0);
            case Filter.NotIn notIn -> notIn.values().stream().noneMatch(other -> versus.apply(other) == 0);
            case Filter.Range(int _, Filter.Bound lower, Filter.Bound upper) ->
                (lower == null || versus.apply(lower.value()) >= (lower.inclusive() ? 0 : 1))
                        && (upper == null || versus.apply(upper.value()) <= (upper.inclusive() ? 0 : -1));
        };
    }
}

package io.tidewater.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.simulation.check.Analysts;
import io.tidewater.simulation.check.Promise;
import io.tidewater.simulation.model.Table;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.schema.Values;
import io.tidewater.table.shard.Shards;
import io.tidewater.table.source.SourceScope;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Compares the united tables of a snapshot with each shard's model at the same position. */
final class UnitedChecks {
    private long sharedColumns;

    long sharedColumns() {
        return sharedColumns;
    }

    /** What a table shows of a shard is that shard's table of its name. A read that needs a shard which it cannot show fails. */
    void check(Snapshot snapshot, Map<SourceScope, Collection<Table>> models) {
        assertThat(snapshot.tables()).extracting(TableSchema::name).doesNotHaveDuplicates();
        for (TableSchema united : snapshot.tables()) {
            int open = 0;
            for (var shard : models.entrySet()) {
                Filter only = Filter.equal(TableSchema.SHARD.id(), Shards.valueOf(shard.getKey()));
                if (Shards.obstacle(united, only).isPresent()) {
                    assertThatThrownBy(() -> read(snapshot, united, false, List.of(), Filter.TRUE))
                            .isInstanceOf(ReadException.class);
                } else {
                    String what = "%s of %s at %s".formatted(united.name(), shard.getKey(), snapshot.sources());
                    Table model = named(shard.getValue(), united.name())
                            .orElseThrow(() -> new AssertionError(what + " is open"));
                    checkRows(snapshot, united, only, model, what);
                    checkFeed(snapshot, united, only, what);
                    open += model.rows().isEmpty() ? 0 : 1;
                }
            }
            sharedColumns += open > 1 ? united.sourceColumns().size() - 1 : 0;
        }
    }

    private static void checkRows(Snapshot snapshot, TableSchema united, Filter only, Table model, String what) {
        List<Column> shown = united.sourceColumns();
        List<Column> own = shown.stream()
                .map(it -> model.schema().column(it.name()).orElseThrow())
                .toList();
        List<List<Optional<Value>>> expected = model.rows().values().stream()
                .map(row -> Streams.zip(
                                row.under(own).stream(),
                                shown.stream(),
                                (value, column) -> value.map(it -> Values.widen(it, column.type())))
                        .toList())
                .toList();
        Promise.requireSameRows(read(snapshot, united, false, shown, only), expected, what);
    }

    /** Replayed in its order, the feed gives the table's keys, and never inserts one that is there or changes one that is not. */
    private static void checkFeed(Snapshot snapshot, TableSchema united, Filter only, String what) {
        List<Column> columns = Stream.concat(
                        Stream.of(ChangeColumns.POSITION, ChangeColumns.SEQUENCE, ChangeColumns.OPERATION),
                        united.keyColumns().stream())
                .toList();
        Set<List<Optional<Value>>> keys = new HashSet<>();
        read(snapshot, united, true, columns, only).stream()
                .sorted(Comparator.<List<Optional<Value>>>comparingLong(
                                row -> ValueOrder.number(row.get(0).orElseThrow()))
                        .thenComparingLong(row -> ValueOrder.number(row.get(1).orElseThrow())))
                .forEach(row -> {
                    List<Optional<Value>> key = row.subList(3, row.size());
                    boolean fits =
                            switch (new String(ValueOrder.bytes(row.get(2).orElseThrow()), UTF_8)) {
                                case "insert" -> keys.add(key);
                                case "update" -> keys.contains(key);
                                case "delete" -> keys.remove(key);
                                default -> false;
                            };
                    assertThat(fits).as("%s in the feed of %s", row, what).isTrue();
                });
        Promise.requireSameRows(
                read(snapshot, united, false, united.keyColumns(), only), List.copyOf(keys), "the feed of " + what);
    }

    /** A table or column that all shards have alike, and that cannot be read. */
    static Optional<String> stillClosed(Snapshot snapshot, Map<SourceScope, Collection<Table>> models) {
        for (Table first : models.values().iterator().next()) {
            String name = first.schema().name();
            List<TableSchema> alike = models.values().stream()
                    .flatMap(tables -> named(tables, name).stream())
                    .map(Table::schema)
                    .filter(it -> it.keyColumns().stream()
                            .allMatch(key ->
                                    first.schema().keyColumns().stream().anyMatch(other -> areAlike(key, other))))
                    .toList();
            if (alike.size() == models.size()) {
                Optional<TableSchema> united = snapshot.tables().stream()
                        .filter(it -> it.name().equals(name))
                        .findAny();
                Optional<String> lack = united.isEmpty()
                        ? Optional.of(name + " is missing")
                        : Shards.obstacle(united.get(), Filter.TRUE)
                                .or(() -> first.schema().columns().stream()
                                        .filter(column -> alike.stream()
                                                .allMatch(it -> it.columns().stream()
                                                        .anyMatch(other -> areAlike(column, other))))
                                        .filter(column -> united.get()
                                                .column(column.name())
                                                .filter(it -> isShownAs(it, column, united.get()))
                                                .isEmpty())
                                        .map(column -> "%s is not shown in %s".formatted(column, united.get()))
                                        .findFirst());
                if (lack.isPresent()) {
                    return lack;
                }
            }
        }
        return Optional.empty();
    }

    /** A key stays as wide as any shard has had it. */
    private static boolean isShownAs(Column shown, Column own, TableSchema united) {
        return united.keyColumnIds().contains(shown.id()) || areAlike(shown, own);
    }

    private static boolean areAlike(Column one, Column other) {
        return one.name().equals(other.name()) && one.type().equals(other.type());
    }

    private static Optional<Table> named(Collection<Table> tables, String name) {
        return tables.stream().filter(it -> it.schema().name().equals(name)).findAny();
    }

    private static List<List<Optional<Value>>> read(
            Snapshot snapshot, TableSchema table, boolean feed, List<Column> columns, Filter filter) {
        var request = new ScanRequest(table.id(), feed, Lists.transform(columns, Column::id), filter, null, List.of());
        return Analysts.rowsOf(
                snapshot.scan(List.of(request), Cancellation.NONE).getFirst());
    }
}

package io.tidewater.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.base.NodeSpec;
import io.tidewater.log.LogSlot;
import io.tidewater.table.RowDigest;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.RowBlock;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Replays what capture published, one change at a time, to compare it with the source. */
final class Captured {
    private Captured() {}

    /** Also checks that each change fits its row's state, which a lost or repeated change would not. */
    static void assertEqualsSource(TestSource source) throws SQLException {
        source.awaitCaptured();
        Map<Integer, TableSchema> tables = new HashMap<>();
        Map<Integer, List<Step>> steps = new HashMap<>();
        long position = 0;
        for (var link : Metalog.chain(source.bucket, Environment.SYSTEM, source.config.id())
                .read(new LogSlot(1), Integer.MAX_VALUE)) {
            MetalogEntry entry = MetalogEntry.decode(link.payload());
            assertThat(entry.after().value()).isEqualTo(position);
            position = entry.through().value();
            for (SchemaChange change : entry.schemaChanges()) {
                if (change instanceof SchemaChange.OfTable ofTable) {
                    tables.compute(
                            ofTable.tableId(),
                            (_, _) -> change instanceof SchemaChange.Define define ? define.table() : null);
                }
            }
            entry.tables()
                    .forEach(table -> steps.computeIfAbsent(table.tableId(), _ -> new ArrayList<>())
                            .addAll(table.steps()));
        }
        Map<String, RowDigest> digests = new TreeMap<>();
        tables.forEach((id, table) ->
                digests.put(table.name(), replay(source, table, steps.getOrDefault(id, List.of()))));
        NodeSpec leader = source.awaitLeader();
        try (Sql sql = source.connect();
                SourceSnapshot snapshot = SourceSnapshot.take(sql.connection())) {
            assertThat(position).isEqualTo(snapshot.position());
            assertThat(digests).isEqualTo(snapshot.digests());
        } catch (SQLException e) {
            if (source.leader().equals(Optional.of(leader))) {
                throw e;
            }
            assertEqualsSource(source); // The lead has moved, which ends a session.
        }
    }

    private static RowDigest replay(TestSource source, TableSchema table, List<Step> steps) {
        Map<List<Value>, RowDigest> rows = new HashMap<>();
        for (Step step : steps) {
            if (step instanceof Segment segment) {
                ByteSource bytes = ByteSource.of(Environment.SYSTEM, source.bucket, segment.file());
                replay(ParquetReader.open(segment.file(), bytes), segment, table, rows);
            } else {
                rows.clear();
            }
        }
        return rows.values().stream().reduce(RowDigest.EMPTY, RowDigest::plus);
    }

    private static void replay(
            ParquetReader file, Segment segment, TableSchema table, Map<List<Value>, RowDigest> rows) {
        RowBlock values = file.readAll(table.columns());
        var operations = (BytesVector)
                file.readAll(segment.resolve(List.of(ChangeColumns.OPERATION))).column(0);
        RowWriter writer = new RowWriter();
        for (int i = 0; i < values.size(); i++) {
            int row = i;
            List<Value> key = table.keyColumnIds().stream()
                    .map(id -> values.column(table.indexOf(id)).value(row))
                    .toList();
            writer.begin(table.columns().size());
            values.columns().forEach(column -> writer.add(column.value(row)));
            Operation operation = ChangeColumns.operation(operations, row);
            RowDigest replaced = operation == Operation.DELETE
                    ? rows.remove(key)
                    : rows.put(key, RowDigest.of(table, writer.buffer(), 0));
            if ((replaced == null) != (operation == Operation.INSERT)) {
                throw new AssertionError("%s of %s in %s does not fit".formatted(operation, key, table.name()));
            }
        }
    }
}

package io.tidewater.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeSpec;
import io.tidewater.log.BelowFloorException;
import io.tidewater.log.Chain;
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
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Superseded;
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
import java.util.Set;
import java.util.TreeMap;

/** Replays what capture published, one change at a time, to compare it with the source. */
final class Captured {
    private Captured() {}

    /** Also checks that each change fits its row's state, which a lost or repeated change would not. */
    static void assertEqualsSource(TestSource source) throws SQLException {
        source.awaitCaptured();
        Map<Integer, List<Step>> steps = new HashMap<>();
        long position = 0;
        for (MetalogEntry entry : entries(source)) {
            assertThat(entry.after().value()).isEqualTo(position);
            position = entry.through().value();
            entry.tables()
                    .forEach(table -> steps.computeIfAbsent(table.tableId(), _ -> new ArrayList<>())
                            .addAll(table.steps()));
        }
        Map<String, RowDigest> digests = new TreeMap<>();
        tables(source)
                .forEach((id, table) ->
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

    static Map<Integer, TableSchema> tables(TestSource source) {
        Map<Integer, TableSchema> tables = new HashMap<>();
        for (SchemaChange change : schemaChanges(source)) {
            if (change instanceof SchemaChange.Define define) {
                tables.put(define.tableId(), define.table());
            } else if (change instanceof SchemaChange.Drop drop) {
                tables.remove(drop.tableId());
            }
        }
        return tables;
    }

    static Attributes database(TestSource source) {
        Attributes database = Attributes.NONE;
        for (SchemaChange change : schemaChanges(source)) {
            if (change instanceof SchemaChange.OfDatabase described) {
                database = described.change().applyTo(database);
            }
        }
        return database;
    }

    /** Whether readers are refused. */
    static boolean isClosed(TestSource source) {
        Set<Integer> ids = tables(source).keySet();
        return Superseded.of(database(source)).isPresent()
                || schemaChanges(source).stream()
                        .anyMatch(change ->
                                change instanceof SchemaChange.Copying copying && ids.contains(copying.tableId()));
    }

    private static List<SchemaChange> schemaChanges(TestSource source) {
        return entries(source).stream()
                .flatMap(entry -> entry.schemaChanges().stream())
                .toList();
    }

    private static List<MetalogEntry> entries(TestSource source) {
        Chain metalog = Metalog.chain(source.bucket, Environment.SYSTEM, source.config.id());
        try {
            return Lists.transform(
                    metalog.read(metalog.floor(), Integer.MAX_VALUE), link -> MetalogEntry.decode(link.payload()));
        } catch (BelowFloorException _) {
            return entries(source);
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

package io.tidewater.chaos.client;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.io.ByteSource;
import io.tidewater.base.NodeSpec;
import io.tidewater.chaos.history.Digest;
import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.FailedRead;
import io.tidewater.chaos.history.Event.Read;
import io.tidewater.chaos.history.Event.Session;
import io.tidewater.chaos.history.Probe;
import io.tidewater.chaos.history.Probe.Kind;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.chaos.history.Table;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Reads through one query node's Iceberg catalog, and records what it got. Iceberg's library plans the scan and decodes
 * the deletion vectors, and DuckDB reads the Parquet files by field id, so none of the mirror's code helps.
 */
final class IcebergReader implements AutoCloseable {
    private final Recorder recorder;
    private final CatalogClient catalog;
    private final Session session;

    IcebergReader(Endpoints endpoints, Recorder recorder, NodeSpec node, URI uri) {
        this.recorder = recorder;
        catalog = new CatalogClient(
                endpoints.config(), uri, endpoints.sourceName().isEmpty() ? "public" : endpoints.sourceName());
        session = new Session(0, node.name(), Session.ICEBERG, false);
    }

    /** Two tables, and now and then a feed, over one connection. */
    boolean readSomething(RandomGenerator random) {
        Table table = Table.values()[random.nextInt(Table.values().length)];
        List<Table> feeds = random.nextInt(4) == 0 && table != Table.BULK ? List.of(table) : List.of();
        return read(List.of(Table.ACCOUNTS, table), feeds);
    }

    boolean readEverything() {
        return read(List.of(Table.values()), List.of(Table.values()));
    }

    private boolean read(List<Table> tables, List<Table> feeds) {
        long start = recorder.now();
        List<Long> positions = new ArrayList<>();
        List<Answer> answers = new ArrayList<>();
        var options = new Properties();
        options.setProperty("threads", "1");
        options.setProperty("jdbc_stream_results", "true");
        try (Connection duckdb = DriverManager.getConnection("jdbc:duckdb:", options)) {
            String prefix = catalog.connect();
            // All is fetched first, since hashing a long feed can outlast tables.retention.
            List<Fetched> fetched = new ArrayList<>();
            for (Table table : tables) {
                var iceberg = catalog.load(prefix, table.sqlName());
                positions.add(summary(iceberg, "tidewater.position"));
                fetched.add(fetch(Probe.of(table, Kind.COLUMNS), iceberg));
            }
            for (Table table : feeds) {
                var iceberg = catalog.load(prefix, table.sqlName() + "$changes");
                positions.add(summary(iceberg, "tidewater.position"));
                fetched.add(
                        fetch(new Probe(table, Kind.FEED, summary(iceberg, "tidewater.oldest_position") - 1), iceberg));
            }
            for (Fetched table : fetched) {
                answers.add(new Answer(
                        table.probe,
                        table.probe.readsFeed()
                                ? scan(duckdb, table, Digest.CHANGE_SQL, row -> row.getLong(1))
                                : scan(duckdb, table, "*", Probes::columnsHash)));
            }
        } catch (IOException | SQLException | RuntimeException e) {
            String code = Throwables.getRootCause(e) instanceof CatalogClient.Failure failure ? failure.code : "XX000";
            recorder.add(new FailedRead(start, recorder.now(), session.node(), session.database(), code, e.toString()));
            return false;
        }
        recorder.add(new Read(
                start,
                recorder.now(),
                session,
                0,
                0,
                positions.stream().distinct().toList(),
                answers));
        return true;
    }

    private static long summary(org.apache.iceberg.Table table, String name) {
        Map<String, String> summary = table.currentSnapshot().summary();
        return Long.parseLong(summary.getOrDefault(name, "no " + name));
    }

    private interface RowHash {
        long of(ResultSet row) throws SQLException;
    }

    private record Fetched(Probe probe, Schema schema, List<FetchedFile> files) {}

    private record FetchedFile(ByteSource bytes, PositionDeleteIndex deleted) {}

    private static Fetched fetch(Probe probe, org.apache.iceberg.Table table) throws IOException {
        var filter = probe.readsFeed() ? Expressions.greaterThan("_position", probe.after()) : Expressions.alwaysTrue();
        try (CloseableIterable<FileScanTask> tasks =
                table.newScan().filter(filter).planFiles()) {
            return new Fetched(
                    probe,
                    table.schema(),
                    ImmutableList.copyOf(tasks).parallelStream()
                            .map(task -> fetch(table.io(), task))
                            .toList());
        }
    }

    private static FetchedFile fetch(FileIO io, FileScanTask task) {
        try {
            return new FetchedFile(ByteSource.wrap(bytes(io, task.file().location())), deletedRows(io, task.deletes()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Digest scan(Connection duckdb, Fetched table, String select, RowHash hash)
            throws IOException, SQLException {
        Digest digest = Digest.EMPTY;
        Path copy = Files.createTempFile("chaos-", ".parquet");
        try (Statement statement = duckdb.createStatement()) {
            statement.execute("SET enable_external_file_cache = false"); // One name serves all files.
            for (FetchedFile file : table.files) {
                Files.write(copy, file.bytes.read());
                try (ResultSet rows = statement.executeQuery("SELECT %s FROM read_parquet('%s', schema = MAP {%s})"
                        .formatted(select, copy.toString().replace("'", "''"), fields(table.schema)))) {
                    for (long row = 0; rows.next(); row++) {
                        digest = file.deleted.isDeleted(row) ? digest : digest.with(hash.of(rows));
                    }
                }
            }
        } finally {
            Files.delete(copy);
        }
        return digest;
    }

    private static PositionDeleteIndex deletedRows(FileIO io, List<DeleteFile> vectors) throws IOException {
        if (vectors.isEmpty()) {
            return PositionDeleteIndex.empty();
        }
        checkState(vectors.size() == 1, "A file has %s deletion vectors", vectors.size());
        DeleteFile vector = vectors.getFirst();
        int from = Math.toIntExact(vector.contentOffset());
        int to = from + Math.toIntExact(vector.contentSizeInBytes());
        return PositionDeleteIndex.deserialize(Arrays.copyOfRange(bytes(io, vector.location()), from, to), vector);
    }

    private static byte[] bytes(FileIO io, String path) throws IOException {
        try (InputStream in = io.newInputFile(path).newStream()) {
            return in.readAllBytes();
        }
    }

    private static String fields(Schema schema) {
        return schema.columns().stream()
                .map(field -> "%d: {name: '%s', type: '%s', default_value: %s}"
                        .formatted(field.fieldId(), field.name(), sqlType(field), field.initialDefault()))
                .collect(Collectors.joining(", "));
    }

    private static String sqlType(NestedField field) {
        // DuckDB knows the other types of these tables by Iceberg's names.
        return field.type().typeId() == Type.TypeID.BINARY
                ? "BLOB"
                : field.type().toString();
    }

    @Override
    public void close() {
        catalog.close();
    }
}

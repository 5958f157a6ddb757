package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Position;
import io.tidewater.base.Role;
import io.tidewater.base.Secret;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.copy.CopyProgress;
import io.tidewater.postgres.copy.SourceDigests;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.postgres.history.CatalogStore;
import io.tidewater.postgres.history.Primaries;
import io.tidewater.postgres.install.Installation;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.ExactReader;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.RowDigest;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.MaterializedViews;
import io.tidewater.table.schema.Superseded;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.Measured;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.ResultRows;
import io.tidewater.testkit.TestNodes;
import io.tidewater.testkit.TestPostgres;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;

/** A fresh database, mirrored by a real capture node into a store in memory. */
final class MirrorRig implements AutoCloseable {
    FaultyStore store = new FaultyStore(new MemoryStore());

    private TestPostgres postgres;
    private final String database;
    private final Path folder;
    private ClusterConfig config;
    private Connection connection;
    private Node node;
    private boolean expectsRepairs;
    private CopyGate gate;

    MirrorRig(TestPostgres postgres, Path folder, String... databaseOptions) throws SQLException {
        this.postgres = postgres;
        this.database = postgres.createDatabase(databaseOptions);
        this.folder = folder;
        // A busy machine must not decide whether a table is held.
        this.config = ClusterConfig.generate(
                TestNodes.onLoopback(Role.CAPTURE, 1, folder),
                Map.of(
                        "source.url",
                        url(),
                        "capture.interval",
                        "10ms",
                        "source.copy_workers",
                        "2",
                        "source.max_table_wait",
                        "10m"));
        reconnect();
    }

    String url() {
        return postgres.url(database);
    }

    ClusterConfig config() {
        return config;
    }

    void set(String name, String value) {
        config = config.withSettings(Map.of(name, value));
    }

    /** Beside an exclusion, so that only what it has named stays out. */
    void allowEverythingNew() {
        set("source.allow_tables", "*");
        set("source.allow_columns", "*");
    }

    void changeClusterKey() {
        Map<Secret, String> secrets = new HashMap<>(config.secrets());
        secrets.put(Secret.CLUSTER_KEY, Secret.generate());
        config = config.withSecrets(secrets);
    }

    void addNode(NodeSpec other) {
        config = config.withNodes(
                Stream.concat(config.nodes().stream(), Stream.of(other)).toList());
    }

    Connection connect() throws SQLException {
        return postgres.connect(database);
    }

    void reconnect() throws SQLException {
        connection = connect();
        sql("SET TimeZone = 'UTC'");
    }

    /** Sends the test's own statements to a copy of the server from now on. */
    void moveTo(TestPostgres successor) throws SQLException {
        connection.close();
        postgres = successor;
        reconnect();
    }

    /** Replaces the database with a dump of itself, which has other oids and no gaps in its columns' numbers. */
    void reloadFromDump() throws SQLException {
        String dump = folder.resolve("dump").toString();
        postgres.client("pg_dump", "-Fc", "-f", dump, url());
        Eventually.until(
                "no slot is read",
                () -> query("SELECT 1 FROM pg_replication_slots WHERE active AND database = current_database()")
                        .isEmpty());
        connection.close();
        try (Connection other = postgres.connect("postgres");
                var statement = other.createStatement()) {
            statement.execute("DROP DATABASE %s WITH (FORCE)".formatted(database));
            statement.execute("CREATE DATABASE " + database);
        }
        postgres.client("pg_restore", "--single-transaction", "-d", url(), dump);
        reconnect();
    }

    void install() {
        try (SourceConnection link = SourceDatabase.of(config).connect()) {
            Installation.install(link, config);
        }
    }

    /** Installs, starts capture, and waits for the first copy. */
    void start() {
        install();
        startCapture();
        Eventually.until("the first copy is done", () -> report().serving());
    }

    void startCapture() {
        node = Measured.start(
                new NodeContext(config, config.nodes().getFirst(), false, Environment.SYSTEM),
                context -> PostgresCaptureNode.start(context, store));
    }

    void stopCaptureButKeepItsDisk() {
        node.close();
        node = null;
    }

    /** Capture's disk is only a cache, so that goes too. */
    void stopCapture() throws IOException {
        if (node != null) {
            node.close();
            node = null;
            TestNodes.wipe(captureDisk());
        }
    }

    /** While capture is stopped, makes its stored catalog that of an earlier release. */
    void editStoredCatalog(Consumer<ObjectNode> edit) throws IOException {
        String key = Bookmark.of(Bookmark.newestCursor(config(), store).orElseThrow())
                .catalog();
        ObjectNode catalog = Json.MAPPER.valueToTree(
                new CatalogStore(Environment.SYSTEM, store).load(key).orElseThrow());
        edit.accept(catalog);
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(Json.bytes(catalog));
        }
        store.delete(key);
        assertThat(store.create(key, bytes.toByteArray())).isInstanceOf(CreateResult.Created.class);
    }

    Path captureDisk() {
        return folder.resolve("capture-1");
    }

    NodeReport report() {
        NodeReport report = node.report();
        assertThat(report.problems())
                .noneMatch(problem -> problem.contains("Capture failed") || problem.contains("ERROR"));
        if (!expectsRepairs) {
            assertThat(report.gauge("audit_repairs_total").orElse(0))
                    .as("differences that the audit found")
                    .isZero();
        }
        return report;
    }

    /** Otherwise a repair fails the test, so that the audit neither hides a fault nor raises a false alarm. */
    void expectRepairs() {
        expectsRepairs = true;
    }

    /** Including failures. */
    List<String> problems() {
        return node.report().problems();
    }

    void awaitProblem(String words) {
        Eventually.until(
                "capture reports: " + words,
                () -> String.join(" ", report().problems()).contains(words));
    }

    /** Makes every read of the mirror's rows wait until the result is completed. */
    CompletableFuture<Void> holdReadsOfRows() {
        var released = new CompletableFuture<Void>();
        store.follow((verb, key) -> {
            if (verb == FaultyStore.Verb.GET && key.startsWith("changes/")) {
                released.join();
            }
            return FaultyStore.Fault.NONE;
        });
        return released;
    }

    /** Holds the copy of one table or partition at a page. It is opened when the test ends, at the latest. */
    CopyGate holdCopy(String leaf, long page) {
        return holdCopy(leaf, page, "");
    }

    CopyGate holdCopy(String leaf, long page, String wordsOfQuery) {
        gate = new CopyGate(this, leaf, wordsOfQuery);
        gate.moveTo(page);
        return gate;
    }

    /** How many rows the metalog has of the tables under copy. That is none once it has ended, so {@link #holdCopy} first. */
    long copiedRows() {
        return Bookmark.newestCursor(config, store).stream()
                .flatMap(cursor -> Bookmark.of(cursor).copies().stream())
                .mapToLong(CopyProgress::rows)
                .sum();
    }

    void awaitCopiedRows(long rows) {
        Eventually.until("the copy has brought " + rows + " rows", () -> {
            tick();
            return copiedRows() >= rows;
        });
    }

    /** Runs each statement as a transaction of its own. */
    void sql(String... statements) {
        for (String sql : statements) {
            try (var statement = connection.createStatement()) {
                statement.execute(sql);
            } catch (SQLException e) {
                throw new DatabaseException(e);
            }
        }
    }

    /** Each row as the text of its cells, sorted. */
    List<String> query(String sql) {
        try (var statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            return ResultRows.of(result).stream().sorted().toList();
        } catch (SQLException e) {
            throw new DatabaseException(e);
        }
    }

    ExactReader reader() {
        return new ExactReader(Environment.SYSTEM, store, config.id(), 32 << 20);
    }

    /** The mirror at the newest position in the metalog. */
    Snapshot published() {
        Position head = MetalogEntry.decode(Metalog.chain(store, Environment.SYSTEM, config.id())
                        .head()
                        .orElseThrow()
                        .payload())
                .through();
        return reader().at(head, Duration.ZERO).orElseThrow();
    }

    long epoch() {
        return Metalog.chain(store, Environment.SYSTEM, config.id())
                .head()
                .map(each -> each.epoch().value())
                .orElseThrow();
    }

    long endOfLog() {
        return Long.parseLong(
                query("SELECT pg_current_wal_insert_lsn() - '0/0'").getFirst());
    }

    /** The mirror as it was at a place in the log that it has passed. */
    Snapshot at(long placeInLog) {
        return reader().at(new Position(PostgresCaptureNode.positionOf(placeInLog, config, store)), Duration.ZERO)
                .orElseThrow();
    }

    Map<String, byte[]> backUp() {
        return store.list("", "", 100_000).stream()
                .collect(Collectors.toMap(
                        ObjectInfo::key, it -> store.get(it.key()).orElseThrow()));
    }

    /** Into a new store, since a node that has stopped within this process may still have a write under way. */
    void restore(Map<String, byte[]> backup) {
        store = new FaultyStore(new MemoryStore());
        backup.forEach(store::create);
    }

    /** It changes with each new copy of everything. */
    long history() {
        return Bookmark.of(Bookmark.newestCursor(config, store).orElseThrow()).history();
    }

    /** Waits until the mirror holds every commit so far. */
    void caughtUp() {
        long end = endOfLog();
        Eventually.until("the mirror has caught up", () -> {
            tick();
            return published().position().value() > PostgresCaptureNode.positionOf(end, config, store);
        });
    }

    /** Runs DDL that the event triggers take for their own, and so keep from the log. */
    void unannounced(String ddl) {
        sql(asUnannounced(ddl));
    }

    String asUnannounced(String ddl) {
        return "SELECT %s.begin_own_ddl(); %s; SELECT %1$s.end_own_ddl(current_setting('%1$s.own_ddl')::tid)"
                .formatted(SourceDatabase.of(config).name(), ddl);
    }

    /** Makes changes that the stream does not bring, and wipes out the trace that this leaves. */
    void unpublished(String changes) {
        sql("""
                UPDATE pg_publication SET pubinsert = false, pubupdate = false, pubdelete = false; %s;
                UPDATE pg_publication SET pubinsert = true, pubupdate = true, pubdelete = true;
                SELECT %s.keep('triggers_as_installed', %2$s.trigger_versions())""".formatted(changes, SourceDatabase.of(config).name()));
    }

    /** The mirror once it holds every commit so far, and every table can be read. */
    Snapshot settled() {
        var settled = new AtomicReference<Snapshot>();
        long end = endOfLog();
        Eventually.until("the mirror has settled", () -> {
            report();
            tick();
            // In this order, since a skip in between would put any snapshot past the position.
            Snapshot snapshot = published();
            long position = PostgresCaptureNode.positionOf(end, config, store);
            settled.set(snapshot);
            return snapshot.position().value() > position
                    && Superseded.of(snapshot.database()).isEmpty()
                    && snapshot.tables().stream()
                            .allMatch(table -> isReadable(snapshot, table) || MaterializedViews.isUnpopulated(table));
        });
        return settled.get();
    }

    /** The rows of each table, once the mirror has settled. */
    Map<String, List<String>> contents() {
        Snapshot mirror = settled();
        return mirror.tables().stream().collect(Collectors.toMap(TableSchema::name, table -> rows(mirror, table)));
    }

    void tick() {
        sql("SELECT pg_logical_emit_message(true, 'test', '')");
    }

    static boolean isReadable(Snapshot snapshot, TableSchema table) {
        try {
            cursor(snapshot, table);
            return true;
        } catch (ReadException _) {
            return false;
        }
    }

    /** Compares every table with what PostgreSQL prints for it, so that no code of the capture path takes part. */
    Snapshot assertMirrored() {
        Snapshot snapshot = settled();
        Map<String, TableSchema> tables =
                snapshot.tables().stream().collect(Collectors.toMap(MirrorRig::name, table -> table));
        assertThat(tables.keySet()).containsExactlyInAnyOrderElementsOf(query("""
                SELECT nspname || '.' || relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
                WHERE relkind IN ('r', 'p', 'm') AND NOT relispartition AND relpersistence = 'p' AND nspname !~ '^(pg_|information_schema|tidewater_)'"""));
        tables.forEach((name, table) -> {
            String quoted = Quoting.identifier(table.namespace()) + "." + Quoting.identifier(table.name());
            assertThat(table.sourceColumns().stream().map(Column::name).sorted())
                    .as(name)
                    .isEqualTo(query(
                            "SELECT attname FROM pg_attribute WHERE attrelid = %s::regclass AND attnum > 0 AND NOT attisdropped"
                                    .formatted(Quoting.literal(quoted))));
            assertThat(rows(snapshot, table)).as(name).isEqualTo(query("SELECT * FROM " + quoted));
        });
        return snapshot;
    }

    /** Does what {@code verify} does, which works under traffic. */
    void assertDigestsMatch() {
        ExactReader reader = reader();
        try (SourceDigests source = SourceDigests.take(config, Primaries.followed(config, store))) {
            tick();
            Snapshot snapshot = reader.at(
                            new Position(PostgresCaptureNode.positionOf(source.endOfLog(), config, store)),
                            Duration.ofMinutes(1))
                    .orElseThrow();
            Map<String, RowDigest> expected = new HashMap<>();
            source.compute(snapshot.tables()).forEach((table, digest) -> expected.put(name(table), digest));
            assertThat(snapshot.tables().stream()
                            .collect(Collectors.toMap(MirrorRig::name, table -> reader.digest(snapshot, table))))
                    .isEqualTo(expected);
            assertThat(snapshot.tables())
                    .flatMap(source::miscomputed)
                    .as("miscomputed columns")
                    .isEmpty();
            assertThat(snapshot.tables())
                    .flatMap(source::misdeclared)
                    .as("misdeclared columns")
                    .isEmpty();
        }
    }

    static TableSchema table(Snapshot snapshot, String name) {
        return snapshot.tables().stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    static List<String> rows(Snapshot snapshot, TableSchema table) {
        List<String> rows = new ArrayList<>();
        Scan.Cursor cursor = cursor(snapshot, table);
        for (var batch = cursor.next(); batch != null; batch = cursor.next()) {
            for (int row = 0; row < batch.size(); row++) {
                var text = new StringJoiner("|");
                for (int column = 0; column < batch.columns().size(); column++) {
                    text.add(print(
                            table.columns().get(column).type(),
                            batch.columns().get(column).value(row)));
                }
                rows.add(text.toString());
            }
        }
        return rows.stream().sorted().toList();
    }

    private static Scan.Cursor cursor(Snapshot snapshot, TableSchema table) {
        ScanRequest all = ScanRequest.of(
                table.id(), table.sourceColumns().stream().map(Column::id).toList(), Filter.TRUE);
        return snapshot.scan(List.of(all), Cancellation.NONE).getFirst().open().cursor();
    }

    private static String print(ColumnType type, Value value) {
        var datum = new Datum();
        switch (value) {
            case null -> {
                return "null";
            }
            case Value.OfLong(long number) -> datum.setLong(number);
            case Value.OfBytes(byte[] bytes) -> datum.setBytes(bytes);
        }
        DataType printed = switch (type.kind()) {
            case NUMERIC -> DataType.numeric(type.precision(), type.scale());
            case DOUBLE -> DataType.of(PgType.FLOAT8);
            case OTHER -> DataType.of(PgType.TEXT);
            default -> TypeName.parse(type.kind().name()).resolve();
        };
        return Codecs.format(printed, datum, ZoneOffset.UTC);
    }

    private static String name(TableSchema table) {
        return table.namespace() + "." + table.name();
    }

    @Override
    public void close() throws IOException, SQLException {
        stopCapture();
        if (gate != null) {
            gate.open();
        }
        connection.close();
        try (SourceConnection link = SourceDatabase.of(config).connect()) {
            Installation.uninstall(link, _ -> {});
        }
    }
}

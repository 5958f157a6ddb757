package io.tidewater.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.base.Position;
import io.tidewater.base.Settings;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ClockFall;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Restore;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.SeededEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServedTablesTest {
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "id", ColumnType.of(ColumnType.Kind.UUID), false),
            new Column(2, "_position", ColumnType.of(ColumnType.Kind.BIGINT), true));
    private static final TableSchema TABLE = new TableSchema(1, 1, "public", "t", COLUMNS, List.of(1));

    private final SeededEnvironment clock = new SeededEnvironment(1);

    @TempDir
    Path folder;

    @Test
    void aTableInConstantUseStillExpires() throws Exception {
        try (TestCatalog catalog = serving(file())) {
            TestCatalog.Loaded table = catalog.load("t");
            assertThat(catalog.download(table).statusCode()).isEqualTo(200);

            Duration later = catalog.context.get(Settings.TABLES_RETENTION).plusMinutes(1);
            clock.sleep(later);
            catalog.commit(later.toMillis(), List.of());

            assertThat(catalog.download(table).body()).asString(UTF_8).contains("VersionExpired");
        }
    }

    @Test
    void aClientThatScansBetweenItsLoadsKeepsItsPositionUnlessItAskedToMove() throws Exception {
        try (TestCatalog catalog = serving(file())) {
            List<String> clients = new ArrayList<>();
            for (String query : List.of("", "?warehouse=moving")) {
                clients.add(catalog.open(query, "User-Agent", "duckdb/v1.4.0"));
                clients.add(catalog.open(query, "User-Agent", "PyIceberg/0.11.0"));
                clients.add(catalog.open(query, "X-Client-Version", "Apache Iceberg 1.12.0"));
            }
            for (String client : clients) {
                assertThat(catalog.download(catalog.load(client, "t")).statusCode())
                        .isEqualTo(200);
            }
            catalog.applySecondPosition(List.of());

            List<String> positions = new ArrayList<>();
            for (String client : clients) {
                positions.add(catalog.load(client, "t")
                        .metadata()
                        .at("/snapshots/0/summary/tidewater.position")
                        .asText());
            }
            assertThat(positions).containsExactly("1", "1", "1", "2", "2", "2");
        }
    }

    @Test
    void aTableComesWithAStandardFileNameAndTheTimeAtWhichItExpires() throws Exception {
        try (TestCatalog catalog = serving(file())) {
            long expiry = clock.now().toEpochMilli()
                    + catalog.context.get(Settings.TABLES_RETENTION).toMillis();
            String prefix = catalog.open("");
            clock.sleep(Duration.ofSeconds(10));
            catalog.commit(10_000, List.of());

            var table = catalog.json("/v1/" + prefix + "/namespaces/public/tables/t");
            assertThat(table.get("metadata-location").asText()).endsWith("/metadata/v1.metadata.json");
            assertThat(table.at("/config/s3.session-token-expires-at-ms").asLong())
                    .isBetween(expiry - 1000, expiry + 1000);
        }
    }

    @Test
    void lowerCaseFindsATableAndItsFeedUnlessItFitsSeveral() throws Exception {
        try (TestCatalog catalog = serving(file())) {
            List<SchemaChange> tables = new ArrayList<>();
            for (String name : List.of("Orders", "Twin", "TWIN", "Own", "own", "own__changes")) {
                tables.add(new SchemaChange.Define(
                        new Position(2), new TableSchema(tables.size() + 2, 1, "Shop", name, COLUMNS, List.of(1))));
            }
            catalog.applySecondPosition(tables);

            assertThat(Relation.named(catalog.state(), "shop", "orders")).contains(new Relation(2, false));
            assertThat(Relation.named(catalog.state(), "shop", "orders__changes"))
                    .contains(new Relation(2, true));
            assertThat(Relation.named(catalog.state(), "shop", "twin")).isEmpty();
            assertThat(Relation.named(catalog.state(), "Shop", "own")).contains(new Relation(6, false));
            assertThat(Relation.named(catalog.state(), "Shop", "own__changes")).contains(new Relation(7, false));
            assertThat(catalog.json("/v1/" + catalog.open("") + "/namespaces/shop/tables")
                            .get("identifiers"))
                    .hasSize(6);
        }
    }

    @Test
    void aFeedGoesOnAcrossSkippedPositions() throws Exception {
        try (TestCatalog catalog = serving(file())) {
            String oldest = "/snapshots/0/summary/tidewater.oldest_position";
            TestCatalog.Loaded before = catalog.load("t$changes");

            TestCatalog.Loaded feed = feedAfterSkip(catalog);

            assertThat(feed.metadata().requiredAt(oldest).asLong())
                    .isEqualTo(before.metadata().requiredAt(oldest).asLong());
            assertThat(feed.metadata()
                            .at("/snapshots/0/summary/tidewater.skipped_positions")
                            .toString())
                    .isEqualTo("\"1-70\"");
            assertThat(fileCount(feed)).isEqualTo(fileCount(before));
            assertThat(catalog.download(feed).statusCode()).isEqualTo(200);
        }
    }

    @Test
    @KnownBug(
            value = "Through Iceberg, a reader whose last position was lost in a restore is not told",
            failsWith = "the refusal")
    void aReaderFromASkippedPositionIsStopped() throws Exception {
        try (TestCatalog catalog = serving(file())) {
            TestCatalog.Loaded feed = feedAfterSkip(catalog);

            assertThat(catalog.download(feed).statusCode()).as("the refusal").isEqualTo(400);
            assertThat(catalog.download(feed).body()).asString(UTF_8).contains("EntriesAreMissing", "restore");
        }
    }

    @Test
    void aReaderIsStoppedByARestoreThatTheSourceKnowsOf() throws Exception {
        var restore = new Restore(new SkippedPositions.Skip(1, 70), 10_000_000, 70_000_000);
        try (TestCatalog catalog = serving(file())) {
            catalog.applySecondPosition(List.of(new SchemaChange.OfDatabase(new Position(2), restore.added())));
            TestCatalog.Loaded feed = catalog.load("t$changes");

            assertThat(catalog.download(feed).body()).asString(UTF_8).contains("EntriesAreMissing", "restore");
            assertThat(feed.metadata()
                            .requiredAt("/snapshots/0/summary/tidewater.oldest_position")
                            .asLong())
                    .isEqualTo(72);
        }
    }

    private static TestCatalog.Loaded feedAfterSkip(TestCatalog catalog) throws Exception {
        catalog.applySecondPosition(
                List.of(new SchemaChange.OfDatabase(new Position(2), new SkippedPositions.Skip(1, 70).added())));
        return catalog.load("t$changes");
    }

    private static long fileCount(TestCatalog.Loaded table) {
        return table.metadata()
                .requiredAt("/snapshots/0/summary/total-data-files")
                .asLong();
    }

    @Test
    void norByTimeAcrossAStepBackOfTheClock() throws Exception {
        var fall = new ClockFall(new Position(2), 10_000_000, 70_000_000, 70_000_000);
        try (TestCatalog catalog = serving(file())) {
            catalog.applySecondPosition(List.of(new SchemaChange.OfDatabase(
                    fall.position(), AttributeChange.between(Attributes.NONE, ClockFall.attributesOf(List.of(fall))))));

            assertThat(new String(catalog.download(catalog.load("t$changes")).body(), UTF_8))
                    .as("the file that stops a reader by time")
                    .contains("EntriesAreMissing");
        }
    }

    @Test
    void aColumnNamedLikeTheFeedsOwnGivesWayThere() throws Exception {
        try (TestCatalog catalog = serving(file())) {
            assertThat(names(catalog.load("t"))).containsExactly("id", "_position");
            assertThat(names(catalog.load("t$changes")))
                    .containsExactly("id", "_position_", "_position", "_sequence", "_commit_time", "_op");
        }
    }

    @Test
    void newFilesHaveNoBoundsOfUuidsAndMayComeStraightFromTheBucket() throws Exception {
        assertThat(bounded(file().bytes())).containsExactly(false, true);
        try (TestCatalog catalog = serving(file())) {
            assertThat(served(catalog).inBucket(clock, catalog.store)).isPresent();
        }
    }

    @Test
    void olderFilesAreServedWithoutTheirBoundsOfUuids() throws Exception {
        EncodedFile old = withUuidBounds(file());
        assertThat(bounded(old.bytes())).containsExactly(true, true);
        try (TestCatalog catalog = serving(old)) {
            assertThat(bounded(catalog.download(catalog.load("t")).body())).containsExactly(false, true);
            assertThat(served(catalog).inBucket(clock, catalog.store)).isEmpty();
        }
    }

    @Test
    void rowsHaveNoIdsSinceNoneWouldFollowThem() throws Exception {
        try (TestCatalog catalog = serving(file())) {
            IcebergTable table = derived(catalog);
            var io = new InMemoryFileIO();
            table.files().forEach((path, content) -> {
                if (content instanceof Content.Derived derived) {
                    io.addFile(path, derived.bytes());
                }
            });

            assertThat(table.metadata().currentSnapshot().dataManifests(io))
                    .singleElement()
                    .satisfies(manifest -> assertThat(manifest.firstRowId()).isNull());
            JsonNode metadata = catalog.load("t").metadata();
            assertThat(List.of("/snapshots/0/first-row-id", "/snapshots/0/added-rows", "/next-row-id"))
                    .as("what format 3 requires")
                    .allSatisfy(field -> assertThat(metadata.at(field)).hasToString("0"));
        }
    }

    @Test
    void noTableIsCalledAbsentWhileARestoredMirrorKnowsNone() throws Exception {
        try (TestCatalog catalog = serving(file(), Map.of("source.url", "postgresql://localhost/unused"))) {
            assertThat(names(catalog.load("t"))).isNotEmpty();
            catalog.forgetTables();

            assertThatThrownBy(() -> catalog.load("t")).hasMessageContaining("SourceIsNotDescribed");
        }
    }

    private Content served(TestCatalog catalog) throws IOException {
        return derived(catalog).files().get("s3://bucket/t/data/0.parquet");
    }

    private IcebergTable derived(TestCatalog catalog) throws IOException {
        var rewrites = new Rewrites(1 << 30, _ -> {});
        return new TableDerivation(
                        clock,
                        catalog.store,
                        rewrites,
                        new ColumnConversions(clock, catalog.store, rewrites, LikeTypes.EXACT),
                        catalog.state(),
                        new Relation(1, false),
                        false)
                .derive(new UUID(1, 1), "s3://bucket/t");
    }

    private TestCatalog serving(EncodedFile file) throws IOException {
        return serving(file, Map.of());
    }

    private TestCatalog serving(EncodedFile file, Map<String, String> settings) throws IOException {
        return new TestCatalog(
                folder,
                clock,
                new Visits(Visits.Patience.DEFAULT, new Allowance(1 << 20, _ -> {})),
                TABLE,
                List.of(file),
                settings);
    }

    private static List<String> names(TestCatalog.Loaded table) {
        return table.metadata().at("/schemas/0/fields").findValuesAsText("name");
    }

    private static EncodedFile file() {
        var writer = new ParquetWriter(COLUMNS, List.of(1));
        writer.add(0, new byte[16], 0, 16);
        writer.add(1, 7);
        writer.endRow();
        return writer.finish();
    }

    /** As 0.3.0 wrote it. */
    private static EncodedFile withUuidBounds(EncodedFile encoded) throws IOException {
        DataFile file = encoded.unplaced();
        FileMetaData footer = WideDecimalsTest.footer(encoded.bytes());
        footer.getRow_groups()
                .getFirst()
                .getColumns()
                .getFirst()
                .getMeta_data()
                .getStatistics()
                .setMin_value(new byte[16])
                .setMax_value(new byte[16]);
        footer.setCreated_by("tidewater version 1.0.0 (build 1)");
        int start = file.indexOffset() + file.indexLength();
        var out = new ByteOutput();
        out.write(encoded.bytes(), 0, start);
        Util.writeFileMetaData(footer, out);
        out.writeInt(out.size() - start);
        out.write("PAR1".getBytes(UTF_8));
        return new EncodedFile(
                out.toByteArray(),
                new DataFile(
                        "",
                        0,
                        out.size(),
                        false,
                        file.indexOffset(),
                        file.indexLength(),
                        file.rows(),
                        file.groupBytes(),
                        file.keys(),
                        file.columns()));
    }

    private static List<Boolean> bounded(byte[] file) throws IOException {
        return WideDecimalsTest.footer(file).getRow_groups().getFirst().getColumns().stream()
                .map(chunk -> chunk.getMeta_data().getStatistics().isSetMin_value())
                .toList();
    }
}

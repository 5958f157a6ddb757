package io.tidewater.iceberg;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.CheckedRanges;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.SuspectObjects;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.SeededEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServedFilesTest {
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "org", ColumnType.of(ColumnType.Kind.INTEGER), true),
            new Column(2, "id", ColumnType.of(ColumnType.Kind.BYTEA), false));
    private static final TableSchema TABLE = new TableSchema(1, 1, "public", "t", COLUMNS, List.of(2));

    @TempDir
    Path folder;

    @Test
    void sparkFindsEveryRowGroupOfATableWhoseKeyIsNotItsFirstColumn() throws Exception {
        EncodedFile file = file();

        assertThat(served(file)).isEqualTo(file.bytes());
        assertEachGroupHasASplit(file.bytes());
    }

    @Test
    void alsoInAFileThatHasItsKeyInFront() throws Exception {
        var stored = new ByteInput("A file", Resources.toByteArray(Resources.getResource("key-in-front-0.5.0")));

        assertEachGroupHasASplit(served(new EncodedFile(stored.readSized(), DataFile.readFrom(stored, ""))));
    }

    @Test
    void aDamagedValueIsNotServed() throws Exception {
        EncodedFile file = file();
        file.bytes()[1000] ^= 1;

        try (TestCatalog catalog = serving(file)) {
            assertThat(catalog.download(catalog.load("t")).statusCode()).isGreaterThanOrEqualTo(500);
        }
    }

    @Test
    void norIsADamagedFooter() throws Exception {
        EncodedFile file = file();
        file.bytes()[new String(file.bytes(), ISO_8859_1).lastIndexOf("org")] ^= 1;
        assertThat(WideDecimalsTest.footer(file.bytes())).isNotEqualTo(WideDecimalsTest.footer(file().bytes()));

        try (TestCatalog catalog = serving(file)) {
            assertThat(catalog.download(catalog.load("t")).statusCode())
                    .as("the status of a damaged footer")
                    .isGreaterThanOrEqualTo(500);
        }
    }

    @Test
    void damageThatADownloadMeetsIsReported() throws Exception {
        EncodedFile file = file();
        file.bytes()[1000] ^= 1;

        try (TestCatalog catalog = serving(file)) {
            assertThat(catalog.download(catalog.load("t")).statusCode()).isGreaterThanOrEqualTo(500);
            assertThat(new SuspectObjects(catalog.context.environment(), catalog.store).all())
                    .as("the suspect objects")
                    .hasSize(1);
        }
    }

    @Test
    void anyRangeOfAChunkIsTested() {
        EncodedFile file = file();
        ByteSource source = ByteSource.of(file.bytes(), 0);
        var ranges = new CheckedRanges(file.unplaced(), source);
        for (int from = 0; from + 50 <= file.bytes().length; from++) {
            assertThat(ranges.read(source, from, 50)).isEqualTo(Arrays.copyOfRange(file.bytes(), from, from + 50));
        }

        file.bytes()[1000] ^= 1;

        assertThatThrownBy(() -> ranges.read(source, 990, 20)).isInstanceOf(CorruptDataException.class);
    }

    /** Spark rounds where two decimals have no common type within 38 digits. */
    @Test
    void aPlainNumericLeavesRoomForProductsAndConstants() throws Exception {
        var columns = List.of(
                new Column(1, "id", ColumnType.of(ColumnType.Kind.INTEGER), false),
                new Column(2, "paid", ColumnType.other("numeric"), true));
        var table = new TableSchema(1, 1, "public", "t", columns, List.of(1));
        var writer = new ParquetWriter(table.columns(), table.keyColumnIds())
                .append(RowBlock.of(LongVector.of(1, 2), BytesVector.of("99.65", "100")));

        try (TestCatalog catalog = serving(table, writer.finish())) {
            assertThat(catalog.load("t")
                            .metadata()
                            .at("/schemas/0/fields/1/type")
                            .asText())
                    .isEqualTo("decimal(18, 2)");
        }
    }

    /** parquet-java gives a row group to the split that holds this point. */
    private static void assertEachGroupHasASplit(byte[] file) throws IOException {
        assertThat(WideDecimalsTest.footer(file).getRow_groups())
                .isNotEmpty()
                .allSatisfy(group -> assertThat(group.getFile_offset() + group.getTotal_compressed_size() / 2)
                        .isLessThan(file.length));
    }

    private static EncodedFile file() {
        var writer = new ParquetWriter(COLUMNS, TABLE.keyColumnIds());
        var random = new SplittableRandom(1);
        for (int row = 0; row < 120; row++) {
            byte[] id = new byte[24];
            random.nextBytes(id);
            id[0] = (byte) row;
            writer.add(0, row % 3);
            writer.add(1, id, 0, id.length);
            writer.endRow();
        }
        return writer.finishByColumn();
    }

    private byte[] served(EncodedFile file) throws Exception {
        try (TestCatalog catalog = serving(file)) {
            return catalog.download(catalog.load("t")).body();
        }
    }

    private TestCatalog serving(EncodedFile file) throws IOException {
        return serving(TABLE, file);
    }

    private TestCatalog serving(TableSchema table, EncodedFile file) throws IOException {
        return new TestCatalog(
                folder,
                new SeededEnvironment(1),
                new Visits(Visits.Patience.DEFAULT, new Allowance(1 << 20, _ -> {})),
                table,
                List.of(file));
    }
}

package io.tidewater.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Values;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.testkit.MemoryStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.types.TypeUtil;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;

class WideDecimalsTest {
    @Test
    void everyPrecisionTakesIcebergsWidthAndKeepsItsExtremes() throws IOException {
        for (int precision = 19; precision <= 38; precision++) {
            BigInteger most = BigInteger.TEN.pow(precision).subtract(BigInteger.ONE);
            List<BigInteger> values = List.of(most.negate(), BigInteger.ONE.negate(), BigInteger.ZERO, most);
            var columns = List.of(new Column(1, "n", ColumnType.numeric(precision, 0), false));
            var writer = new ParquetWriter(columns, List.of(1));
            for (BigInteger value : values) {
                writer.add(0, wide(value), 0, Values.WIDE_BYTES);
                writer.endRow();
            }
            EncodedFile file = writer.finish();

            FileMetaData footer = footer(file.bytes());
            int width = TypeUtil.decimalRequiredBytes(precision);
            Statistics bounds = footer.getRow_groups()
                    .getFirst()
                    .getColumns()
                    .getFirst()
                    .getMeta_data()
                    .getStatistics();
            assertThat(footer.getSchema().get(1).getType_length()).isEqualTo(width);
            assertThat(bounds.getMin_value()).hasSize(width);
            assertThat(new BigInteger(bounds.getMin_value())).isEqualTo(most.negate());
            assertThat(read(file, columns)).isEqualTo(values);
        }
    }

    private static byte[] wide(BigInteger value) {
        byte[] bytes = new byte[Values.WIDE_BYTES];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = value.shiftRight(Byte.SIZE * (bytes.length - 1 - i)).byteValue();
        }
        return bytes;
    }

    static FileMetaData footer(byte[] file) throws IOException {
        int end = file.length - 2 * Integer.BYTES;
        int length = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(end);
        return Util.readFileMetaData(new ByteArrayInputStream(file, end - length, length));
    }

    private static List<BigInteger> read(EncodedFile file, List<Column> columns) {
        var store = new MemoryStore();
        store.create("file", file.bytes());
        DataFile stored = file.unplaced().at("file", 0);
        var vector = (BytesVector) ParquetReader.open(stored, ByteSource.of(Environment.SYSTEM, store, stored))
                .readAll(columns)
                .column(0);
        return IntStream.range(0, vector.size())
                .mapToObj(row -> new BigInteger(
                        Arrays.copyOfRange(vector.data(), vector.start(row), vector.start(row) + Values.WIDE_BYTES)))
                .toList();
    }
}

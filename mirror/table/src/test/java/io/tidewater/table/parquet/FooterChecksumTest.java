package io.tidewater.table.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.table.RandomRows;
import io.tidewater.table.codec.ByteOutput;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FooterChecksumTest {
    @Test
    void aFooterOfAnEarlierReleaseIsSoundWhateverFollowsItsWritersName() {
        for (int before = 0; before < 300; before++) {
            for (int after = 0; after < 12; after++) {
                var footer = new ByteOutput();
                footer.write((" ".repeat(before) + "(build 1)" + " ".repeat(after)).getBytes(ISO_8859_1));
                footer.writeInt(footer.size());
                footer.write(ParquetWriter.MAGIC);
                assertThat(FooterChecksum.isSound(footer.toByteArray()))
                        .as("%d, %d", before, after)
                        .isTrue();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 33, 3000, 40_000})
    void aFooterWithoutAChecksumAgreesWithItsIndex(int rows) throws IOException {
        for (EncodedFile file : List.of(writer(rows).finish(), writer(rows).finishByColumn())) {
            assertThat(FooterChecksum.isSound(unsealedFooter(file), indexOf(file)))
                    .isTrue();
        }
    }

    @Test
    void noFlippedBitOfSuchAFooterChangesATypeAPlaceOrABoundUnnoticed() throws IOException {
        EncodedFile file = writer(33).finish();
        FileIndex index = indexOf(file);
        byte[] footer = unsealedFooter(file);
        List<Object> sound = decisiveParts(footer);

        for (int bit = 0; bit < 8 * footer.length; bit++) {
            byte[] damaged = footer.clone();
            damaged[bit / 8] ^= (byte) (1 << bit % 8);
            if (FooterChecksum.isSound(damaged, index)) {
                assertThat(decisiveParts(damaged)).as("bit %d", bit).isEqualTo(sound);
            }
        }
    }

    private static List<Object> decisiveParts(byte[] footer) throws IOException {
        FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(footer));
        List<Object> parts = new ArrayList<>(List.of(metadata.getNum_rows()));
        for (int i = 1; i < metadata.getSchemaSize(); i++) {
            SchemaElement field = metadata.getSchema().get(i);
            ColumnMetaData chunk =
                    metadata.getRow_groups().getFirst().getColumns().get(i - 1).getMeta_data();
            Collections.addAll(parts, field.getField_id(), field.getType(), field.getRepetition_type());
            Collections.addAll(parts, field.getConverted_type(), field.getScale(), field.getPrecision());
            Collections.addAll(parts, chunk.getNum_values(), chunk.getTotal_compressed_size(), chunk.getCodec());
            parts.add(StandardFooter.mayHaveBounds(field) ? chunk.getStatistics() : null);
        }
        return parts;
    }

    private static ParquetWriter writer(int rows) {
        var writer = new ParquetWriter(RandomRows.COLUMNS, List.of(1));
        writer.append(new RandomRows(rows).block(rows));
        return writer;
    }

    private static FileIndex indexOf(EncodedFile file) {
        return FileIndex.read(file.unplaced(), ByteSource.of(file.bytes(), 0));
    }

    /** As releases up to 0.5.0 wrote it. */
    private static byte[] unsealedFooter(EncodedFile file) throws IOException {
        int offset = file.unplaced().footerOffset();
        FileMetaData metadata =
                Util.readFileMetaData(new ByteArrayInputStream(file.bytes(), offset, file.bytes().length - offset));
        var footer = new ByteOutput();
        StandardFooter.write(metadata.setCreated_by("tidewater version 1.0.0 (build 1)"), footer);
        footer.write(ParquetWriter.MAGIC);
        return footer.toByteArray();
    }
}

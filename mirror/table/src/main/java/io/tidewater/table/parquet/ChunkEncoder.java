package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Compression;
import io.tidewater.table.codec.Words;
import io.tidewater.table.schema.Column;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;

/** Writes a column chunk: a dictionary page if it has one, and one data page. */
final class ChunkEncoder {
    private static final int MIN_COMPRESSED_BYTES = 128;
    /** Bit-packed numbers often do not shrink, and are then spared the cost of decompression. */
    private static final double WORTHWHILE_RATIO = 0.94;

    /** A chunk with what the standard footer says about it. */
    record Written(ColumnChunk chunk, Encoding encoding, int dataPageOffset, int uncompressedLength) {
        Written at(int offset) {
            return new Written(
                    chunk.at(offset), encoding, dataPageOffset - chunk.offset() + offset, uncompressedLength);
        }
    }

    private ChunkEncoder() {}

    /** Empties the buffer, as early as it can: each copy of a huge value counts. */
    static Written write(Column column, boolean optional, ChunkBuffer buffer, ByteOutput file) {
        int rows = buffer.rows();
        EncodedValues encoded = drain(column, optional, buffer);
        EncodedValues.DictionaryPage dictionary = encoded.dictionary();
        ByteOutput data = encoded.values();
        List<ByteOutput> raw = dictionary == null ? List.of(data) : List.of(dictionary.values(), data);
        List<ByteOutput> stored = sizeOf(raw) < MIN_COMPRESSED_BYTES
                ? raw
                : raw.stream().map(Compression::compress).toList();
        boolean compressed = sizeOf(stored) < sizeOf(raw) * WORTHWHILE_RATIO;
        stored = compressed ? stored : raw;

        int offset = file.size();
        if (dictionary != null) {
            PageHeader header = new PageHeader()
                    .setType(PageType.DICTIONARY_PAGE)
                    .setDictionary_page_header(new DictionaryPageHeader(dictionary.size(), Encoding.PLAIN));
            writePage(header, raw.getFirst(), stored.getFirst(), file);
        }
        int dataPageOffset = file.size();
        PageHeader header = new PageHeader()
                .setType(PageType.DATA_PAGE)
                .setData_page_header(new DataPageHeader(rows, encoded.encoding(), Encoding.RLE, Encoding.RLE));
        writePage(header, data, stored.getLast(), file);

        int length = file.size() - offset;
        ColumnChunk chunk = new ColumnChunk(
                offset,
                length,
                PhysicalType.of(column.type()),
                optional,
                compressed,
                ByteOutput.checksum(file.array(), offset, length),
                encoded.stats());
        return new Written(chunk, encoded.encoding(), dataPageOffset, length + sizeOf(raw) - sizeOf(stored));
    }

    /** The values, behind their levels if the column has any. */
    private static EncodedValues drain(Column column, boolean optional, ChunkBuffer buffer) {
        EncodedValues encoded = EncodedValues.of(column, buffer);
        ByteOutput page = optional ? levels(buffer) : null;
        buffer.clear();
        if (page == null) {
            return encoded;
        }
        page.write(encoded.values().array(), 0, encoded.values().size());
        return new EncodedValues(encoded.encoding(), page, encoded.dictionary(), encoded.stats());
    }

    private static ByteOutput levels(ChunkBuffer buffer) {
        ByteOutput page = new ByteOutput(buffer.rows() / Byte.SIZE + 64);
        page.writeInt(0);
        if (buffer.nullCount() == 0) {
            RunLengthCodec.writeRun(1, buffer.rows(), 1, page);
        } else {
            RunLengthCodec.encode(buffer.levels(), 1, page);
        }
        Words.putLittleInt(page.array(), 0, page.size() - Integer.BYTES);
        return page;
    }

    private static void writePage(PageHeader header, ByteOutput raw, ByteOutput stored, ByteOutput file) {
        CRC32 crc = new CRC32();
        crc.update(stored.array(), 0, stored.size());
        header.setUncompressed_page_size(raw.size())
                .setCompressed_page_size(stored.size())
                .setCrc((int) crc.getValue());
        try {
            Util.writePageHeader(header, file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        file.write(stored.array(), 0, stored.size());
    }

    private static int sizeOf(List<ByteOutput> pages) {
        return pages.stream().mapToInt(ByteOutput::size).sum();
    }
}

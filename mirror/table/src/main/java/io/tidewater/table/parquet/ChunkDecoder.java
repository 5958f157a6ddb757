package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Compression;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Scratch;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ChunkEncoder} wrote. Nothing is parsed before the chunk's checksum has matched. */
final class ChunkDecoder {
    private final ColumnChunk chunk;
    private final ByteInput in;
    private final String name;

    /** For what no vector refers to. */
    private final Scratch temporary;

    private ChunkDecoder(ColumnChunk chunk, ByteSource source, Column column, Scratch temporary) {
        this.chunk = chunk;
        this.temporary = temporary;
        name = "The stored column " + column.name();
        byte[] bytes = source.read(chunk.offset(), chunk.length(), temporary);
        in = new ByteInput(name, bytes, 0, chunk.length());
        in.check(
                bytes.length >= chunk.length() && ByteOutput.checksum(bytes, 0, chunk.length()) == chunk.checksum(),
                "its checksum does not match");
    }

    /** See {@link RowGroup#read(ByteSource, Column, Scratch, Scratch)}. */
    static ColumnVector decode(
            ColumnChunk chunk, ByteSource source, int rows, Column column, Scratch numbers, Scratch strings) {
        try (var temporary = new Scratch()) {
            var decoder = new ChunkDecoder(chunk, source, column, temporary);
            if (chunk.stats().nullCount() == rows) {
                return ColumnVector.repeat(column.type(), null, rows);
            }
            ColumnVector vector = decoder.readPages(rows, numbers, strings);
            return vector instanceof LongVector narrow && !column.type().isLong() ? narrow.widened() : vector;
        }
    }

    /** The size of its pages once decompressed, from their headers alone. */
    static long pageBytes(ColumnChunk chunk, ByteSource source, Column column) {
        try (var temporary = new Scratch()) {
            var decoder = new ChunkDecoder(chunk, source, column, temporary);
            long total = 0;
            while (decoder.in.remaining() > 0) {
                PageHeader header = decoder.readHeader();
                decoder.in.skip(header.getCompressed_page_size());
                total += header.getUncompressed_page_size();
            }
            return total;
        }
    }

    /** The values that are present fill the start of arrays with room for all rows, and are then moved apart. */
    private ColumnVector readPages(int rows, Scratch numbers, Scratch strings) {
        PageHeader header = readHeader();
        ColumnVector dictionary = null;
        if (header.isSetDictionary_page_header()) {
            dictionary = readDictionary(header, strings);
            header = readHeader();
        }
        Encoding encoding = header.getData_page_header().getEncoding();
        ByteInput page = readBody(header, encoding, strings);
        long[] nulls = chunk.optional() ? readNulls(page, rows) : null;
        int count = rows - chunk.stats().nullCount();
        ColumnVector present = switch (encoding) {
            case PLAIN -> readPlain(page, count, rows, chunk.type().isLong() ? numbers : strings);
            case DELTA_BINARY_PACKED ->
                LongVector.of(DeltaCodec.decode(page, count, chunk.type() == PhysicalType.INT32, numbers.longs(rows)));
            case DELTA_LENGTH_BYTE_ARRAY ->
                PlainCodec.decodeDeltaLength(page, count, temporary.longs(rows), strings.ints(rows + 1));
            case RLE_DICTIONARY -> lookUp(dictionary, page, count, rows, numbers);
            default -> throw in.damaged("it uses the encoding " + encoding);
        };
        return nulls == null ? present : spread(present, count, nulls);
    }

    private ColumnVector readDictionary(PageHeader header, Scratch strings) {
        int entries = header.getDictionary_page_header().getNum_values();
        ByteInput page = readBody(header, Encoding.PLAIN, strings);
        return chunk.type().isLong()
                ? readPlain(page, entries, entries, temporary)
                : PlainCodec.decodeBytes(page, entries, chunk.type(), new int[entries + 1], strings);
    }

    private PageHeader readHeader() {
        ByteArrayInputStream stream = new ByteArrayInputStream(in.array(), in.position(), in.remaining());
        try {
            PageHeader header = Util.readPageHeader(stream);
            in.skip(in.remaining() - stream.available());
            return header;
        } catch (IOException e) {
            throw new CorruptDataException(name + " has a damaged page header", e);
        }
    }

    /** @param strings lends the page if strings are left where they lie in it */
    private ByteInput readBody(PageHeader header, Encoding encoding, Scratch strings) {
        boolean isKept = encoding == Encoding.DELTA_LENGTH_BYTE_ARRAY
                || (encoding == Encoding.PLAIN && PlainCodec.leavesInPage(chunk.type()));
        int size = header.getUncompressed_page_size();
        int start = in.skip(header.getCompressed_page_size());
        byte[] body = (isKept ? strings : temporary).atLeastBytes(size + BitPacking.PADDING);
        if (chunk.compressed()) {
            Compression.decompress(in.array(), start, header.getCompressed_page_size(), body, size);
        } else {
            System.arraycopy(in.array(), start, body, 0, size);
        }
        return new ByteInput(name, body, 0, size);
    }

    private long @Nullable [] readNulls(ByteInput page, int rows) {
        int length = page.readInt();
        if (chunk.stats().nullCount() == 0) {
            page.skip(length);
            return null;
        }
        return RunLengthCodec.decodeZeros(page, rows);
    }

    private ColumnVector readPlain(ByteInput page, int count, int rows, Scratch scratch) {
        return chunk.type().isLong()
                ? LongVector.of(PlainCodec.decodeLongs(page, count, chunk.type(), scratch.longs(rows)))
                : PlainCodec.decodeBytes(page, count, chunk.type(), scratch.ints(rows + 1), scratch);
    }

    private ColumnVector lookUp(
            @Nullable ColumnVector dictionary, ByteInput page, int count, int rows, Scratch numbers) {
        int[] codes = (dictionary instanceof BytesVector ? numbers : temporary).ints(rows);
        RunLengthCodec.decode(page, count, page.readByte(), codes);
        return switch (dictionary) {
            case null -> throw in.damaged("it lacks its dictionary");
            case LongVector entries -> LongVector.of(lookUp(entries.values(), codes, count, numbers.longs(rows)));
            case BytesVector entries -> new BytesVector(entries.data(), entries.offsets(), codes, null);
        };
    }

    private static long[] lookUp(long[] entries, int[] codes, int count, long[] values) {
        for (int i = 0; i < count; i++) {
            values[i] = entries[codes[i]];
        }
        return values;
    }

    /** Moves the first {@code count} values apart, in place, to make room for the NULL rows. No branch depends on which those are. */
    private static ColumnVector spread(ColumnVector present, int count, long[] nulls) {
        int last = present.size() - 1;
        if (present instanceof LongVector longs) {
            long[] values = longs.values();
            for (int row = last, next = count; row >= 0; row--) {
                int kept = isPresent(nulls, row);
                next -= kept;
                values[row] = values[next] & -kept;
            }
            return new LongVector(values, nulls);
        }
        BytesVector bytes = (BytesVector) present;
        int[] codes = bytes.codes();
        int[] offsets = bytes.offsets();
        if (codes != null) {
            for (int row = last, next = count; row >= 0; row--) {
                int kept = isPresent(nulls, row);
                next -= kept;
                codes[row] = codes[next] & -kept;
            }
        } else {
            for (int row = last, next = count; row >= 0; row--) {
                offsets[row + 1] = offsets[next];
                next -= isPresent(nulls, row);
            }
        }
        return new BytesVector(bytes.data(), offsets, codes, nulls);
    }

    private static int isPresent(long[] nulls, int row) {
        return (int) (~nulls[row >>> 6] >>> row) & 1;
    }
}

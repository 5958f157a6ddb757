package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Values;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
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

    private ChunkDecoder(ColumnChunk chunk, byte[] bytes, Column column) {
        this.chunk = chunk;
        this.name = "The stored column " + column.name();
        this.in = new ByteInput(name, bytes);
    }

    static ColumnVector decode(ColumnChunk chunk, byte[] bytes, int rows, Column column) {
        ChunkDecoder decoder = checked(chunk, bytes, column);
        if (chunk.stats().nullCount() == rows) {
            return ColumnVector.repeat(column.type(), null, rows);
        }
        ColumnVector vector = decoder.readPages(rows);
        return vector instanceof LongVector narrow && !column.type().isLong() ? widen(narrow) : vector;
    }

    /** The size of its pages once decompressed, from their headers alone. */
    static long pageBytes(ColumnChunk chunk, byte[] bytes, Column column) {
        ChunkDecoder decoder = checked(chunk, bytes, column);
        long total = 0;
        while (decoder.in.remaining() > 0) {
            PageHeader header = decoder.readHeader();
            decoder.in.skip(header.getCompressed_page_size());
            total += header.getUncompressed_page_size();
        }
        return total;
    }

    private static ChunkDecoder checked(ColumnChunk chunk, byte[] bytes, Column column) {
        ChunkDecoder decoder = new ChunkDecoder(chunk, bytes, column);
        decoder.in.check(
                bytes.length == chunk.length() && ByteOutput.checksum(bytes, 0, bytes.length) == chunk.checksum(),
                "its checksum does not match");
        return decoder;
    }

    private ColumnVector readPages(int rows) {
        PageHeader header = readHeader();
        ColumnVector dictionary = null;
        if (header.isSetDictionary_page_header()) {
            dictionary = readPlain(
                    readBody(header), header.getDictionary_page_header().getNum_values());
            header = readHeader();
        }
        ByteInput page = readBody(header);
        long[] nulls = chunk.optional() ? readNulls(page, rows) : null;
        int count = rows - chunk.stats().nullCount();
        Encoding encoding = header.getData_page_header().getEncoding();
        ColumnVector present = switch (encoding) {
            case PLAIN -> readPlain(page, count);
            case DELTA_BINARY_PACKED ->
                LongVector.of(DeltaCodec.decode(page, count, chunk.type() == PhysicalType.INT32));
            case DELTA_LENGTH_BYTE_ARRAY -> PlainCodec.decodeDeltaLength(page, count);
            case RLE_DICTIONARY -> lookUp(dictionary, RunLengthCodec.decode(page, count, page.readByte()));
            default -> throw in.damaged("it uses the encoding " + encoding);
        };
        return nulls == null ? present : spread(present, nulls, rows);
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

    private ByteInput readBody(PageHeader header) {
        int size = header.getUncompressed_page_size();
        int start = in.skip(header.getCompressed_page_size());
        byte[] body = new byte[size + BitPacking.PADDING];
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

    private ColumnVector readPlain(ByteInput page, int count) {
        return chunk.type().isLong()
                ? LongVector.of(PlainCodec.decodeLongs(page, count, chunk.type()))
                : PlainCodec.decodeBytes(page, count, chunk.type());
    }

    private ColumnVector lookUp(@Nullable ColumnVector dictionary, int[] codes) {
        return switch (dictionary) {
            case null -> throw in.damaged("it lacks its dictionary");
            case LongVector numbers -> numbers.take(codes);
            case BytesVector entries -> new BytesVector(entries.data(), entries.offsets(), codes, null);
        };
    }

    /** Moves the values, of which there is at least one, apart to make room for the NULL rows. No branch depends on which those are. */
    private static ColumnVector spread(ColumnVector present, long[] nulls, int rows) {
        int last = present.size() - 1;
        if (present instanceof LongVector longs) {
            long[] dense = longs.values();
            long[] values = new long[rows];
            for (int row = 0, next = 0; row < rows && next <= last; row++) {
                int kept = isPresent(nulls, row);
                values[row] = dense[next] & -kept;
                next += kept;
            }
            return new LongVector(values, nulls);
        }
        BytesVector bytes = (BytesVector) present;
        int[] dense = bytes.codes();
        if (dense != null) {
            int[] codes = new int[rows];
            for (int row = 0, next = 0; row < rows && next <= last; row++) {
                int kept = isPresent(nulls, row);
                codes[row] = dense[next] & -kept;
                next += kept;
            }
            return new BytesVector(bytes.data(), bytes.offsets(), codes, nulls);
        }
        int[] offsets = new int[rows + 1];
        offsets[0] = bytes.offsets()[0];
        for (int row = 0, next = 0; row < rows; row++) {
            next += isPresent(nulls, row);
            offsets[row + 1] = bytes.offsets()[next];
        }
        return new BytesVector(bytes.data(), offsets, null, nulls);
    }

    private static int isPresent(long[] nulls, int row) {
        return (int) (~nulls[row >>> 6] >>> row) & 1;
    }

    private static BytesVector widen(LongVector narrow) {
        byte[] data = new byte[narrow.size() * Values.WIDE_BYTES];
        int[] offsets = new int[narrow.size() + 1];
        for (int row = 0; row < narrow.size(); row++) {
            Values.putWide(data, offsets[row], narrow.get(row));
            offsets[row + 1] = offsets[row] + Values.WIDE_BYTES;
        }
        return new BytesVector(data, offsets, null, narrow.nulls());
    }
}

package io.tidewater.source.commitlog;

import io.tidewater.base.Json;
import io.tidewater.source.schema.CatalogChange;
import io.tidewater.source.storage.RowBatch.Span;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.CorruptDataException;
import java.io.UncheckedIOException;
import java.util.List;

/** An entry as bytes: the format's version, the entry's kind, its fields, and a checksum of all that. */
public final class EntryCodec {
    static final String NAME = "An entry of the source's log";
    private static final int VERSION = 1;

    private EntryCodec() {}

    public static byte[] encode(Entry entry) {
        ByteOutput out = new ByteOutput();
        out.write(VERSION);
        out.writeBoolean(entry instanceof Entry.Takeover);
        switch (entry) {
            case Entry.Takeover takeover -> out.writeString(takeover.identity());
            case Entry.Batch batch -> {
                out.reserve(batch.blocks().stream()
                        .mapToInt(block -> block.compressed().length()
                                + 16 * block.records().size()
                                + 1024)
                        .sum());
                out.writeLong(batch.timeMicros());
                out.writeVarLong(batch.published());
                out.writeBoolean(batch.matched());
                out.writeList(batch.blocks(), block -> writeBlock(out, block));
                out.writeVarLong(batch.pendingRows());
            }
        }
        return out.toChecksummedBytes();
    }

    /** @throws io.tidewater.table.codec.CorruptDataException if the bytes are not an entry */
    public static Entry decode(byte[] bytes) {
        ByteInput in = ByteInput.ofChecksummed(NAME, bytes);
        in.check(in.readByte() == VERSION, "it was written by a newer release");
        return in.readBoolean()
                ? new Entry.Takeover(in.readString())
                : new Entry.Batch(
                        in.readLong(),
                        in.readVarLong(),
                        in.readBoolean(),
                        in.readList(() -> readBlock(in)),
                        readPendingRows(in));
    }

    /** It comes last, in entries and in snapshots, because those of 0.2.0 lack it. */
    public static long readPendingRows(ByteInput in) {
        return in.remaining() > 0 ? in.readVarLong() : 0;
    }

    static <T> T readJson(ByteInput in, Class<T> type) {
        try {
            T value = Json.parse(in.readSized(), type);
            in.check(value != null, "a record is null");
            return value;
        } catch (UncheckedIOException e) {
            throw new CorruptDataException(NAME + " is damaged: its JSON is not a " + type.getSimpleName());
        }
    }

    static Span readSpan(ByteInput in) {
        int length = in.readVarInt();
        return new Span(in.array(), in.skip(length), length);
    }

    private static void writeBlock(ByteOutput out, Block block) {
        out.writeList(block.records(), record -> writeRecord(out, record));
        for (int length : block.lengths()) {
            out.writeVarLong(length);
        }
        out.writeVarLong(block.compressed().length());
        out.write(
                block.compressed().array(),
                block.compressed().offset(),
                block.compressed().length());
    }

    private static Block readBlock(ByteInput in) {
        List<LogRecord> records = in.readList(() -> readRecord(in));
        int[] lengths = new int[records.size()];
        for (int i = 0; i < lengths.length; i++) {
            lengths[i] = in.readVarInt();
        }
        Block block = new Block(records, lengths, readSpan(in));
        in.check(block.plainBytes() <= Block.MAX_BYTES, "a block is too large");
        return block;
    }

    /** Nearly all records are commits of rows alone, in one piece, and take five bytes. The others are JSON. */
    private static void writeRecord(ByteOutput out, LogRecord record) {
        if (record instanceof LogRecord.Commit(long transaction, int digest, CatalogChange ddl, long leastPosition)
                && leastPosition == 0
                && transaction == LogRecord.UNCHUNKED
                && ddl.isEmpty()) {
            out.writeBoolean(true);
            out.writeInt(digest);
        } else {
            out.writeBoolean(false);
            out.writeSized(Json.bytes(record));
        }
    }

    private static LogRecord readRecord(ByteInput in) {
        return in.readBoolean()
                ? new LogRecord.Commit(LogRecord.UNCHUNKED, in.readInt(), CatalogChange.NONE)
                : readJson(in, LogRecord.class);
    }
}

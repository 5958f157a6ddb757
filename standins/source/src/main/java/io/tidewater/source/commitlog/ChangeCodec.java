package io.tidewater.source.commitlog;

import io.tidewater.base.Json;
import io.tidewater.source.storage.RowBatch.Span;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.row.Operation;
import java.util.List;

/** A run of changes as bytes. A row's change is its operation, key, row and committed row; DDL is JSON. */
public final class ChangeCodec {
    private static final Operation[] OPERATIONS = Operation.values();
    private static final int DDL = 0xFF;
    private static final int MAX_FRAMING_BYTES = 16;
    private static final byte[] NOTHING = {};

    /** Takes decoded changes, whose spans point into the encoded bytes. */
    public interface Visitor {
        void row(Operation operation, Span key, Span row, Span committed);

        default void ddl(Change.Ddl ddl) {}
    }

    private ChangeCodec() {}

    /** @param provisional whether the transaction stays open, so that the committed rows are needed */
    public static Span encode(List<Change> changes, boolean provisional) {
        int size = 0;
        for (Change change : changes) {
            if (change instanceof Change.Row row) {
                size += MAX_FRAMING_BYTES + row.key().length + row.row().length + committed(row, provisional).length;
            }
        }
        ByteOutput out = new ByteOutput(size);
        for (Change change : changes) {
            switch (change) {
                case Change.Row row -> {
                    out.write(row.operation().ordinal());
                    out.writeSized(row.key());
                    out.writeSized(row.row());
                    out.writeSized(committed(row, provisional));
                }
                case Change.Ddl ddl -> {
                    out.write(DDL);
                    out.writeSized(Json.bytes(ddl));
                }
            }
        }
        return new Span(out.array(), 0, out.size());
    }

    public static void decode(Span changes, Visitor visitor) {
        ByteInput in =
                new ByteInput(EntryCodec.NAME, changes.array(), changes.offset(), changes.offset() + changes.length());
        while (in.remaining() > 0) {
            int kind = in.readByte();
            if (kind == DDL) {
                visitor.ddl(EntryCodec.readJson(in, Change.Ddl.class));
            } else {
                in.check(kind < OPERATIONS.length, "a change is of no known kind");
                visitor.row(
                        OPERATIONS[kind], EntryCodec.readSpan(in), EntryCodec.readSpan(in), EntryCodec.readSpan(in));
            }
        }
    }

    private static byte[] committed(Change.Row row, boolean provisional) {
        return provisional && row.committed() != null ? row.committed() : NOTHING;
    }
}

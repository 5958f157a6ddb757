package io.tidewater.postgres.copy;

import io.tidewater.pgwire.codec.Buffer;
import io.tidewater.pgwire.sql.Quoting;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.tables.MirroredTable;
import io.tidewater.postgres.tables.ValueDecoder;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.row.RowWriter;
import java.sql.SQLException;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.postgresql.copy.CopyOut;

/** Reads ranges of one table with a binary {@code COPY}, into bundles. Not thread-safe. */
final class RangeReader {
    /** Makes a transaction read only the pages of a range, and in their order. */
    static final String IN_ORDER = "SET LOCAL enable_seqscan = off; SET LOCAL max_parallel_workers_per_gather = 0";

    private static final int BUNDLE_BYTES = 256 << 10;
    private static final int COPY_HEADER_BYTES = 19;
    private static final int TID_BYTES = Integer.BYTES + Short.BYTES;

    private final ValueDecoder[] decoders;
    private final int columnCount;
    private final boolean keyless;
    private final String columns;
    private final RowWriter row = new RowWriter();

    RangeReader(MirroredTable table) {
        this.decoders = table.decoders();
        this.columnCount = table.schema().columns().size();
        this.keyless = table.schema().hasRowId();
        var list = new StringJoiner(", ");
        for (int i = 0; i < decoders.length; i++) {
            String name = Quoting.identifier(table.source().columns().get(i).name());
            // concat prints as logical decoding does, which a cast to text does not for every type.
            list.add(
                    decoders[i].readsBinary()
                            ? name
                            : "CASE WHEN num_nulls(%s) = 0 THEN concat(%s) END".formatted(name, name));
        }
        // Without a key, a row that is copied twice stays twice, so a crash must find the exact place.
        this.columns = (keyless ? list.add("ctid") : list).toString();
    }

    /** Passes on the rows of the range that meet the condition, in bundles with that index. */
    void read(Link link, PageRange range, String condition, int index, Consumer<RowBundle> consumer)
            throws SQLException {
        CopyOut copy = link.copies()
                .copyOut("COPY (SELECT %s FROM %s AND %s) TO STDOUT (FORMAT binary)"
                        .formatted(columns, range.sql(), condition));
        ByteOutput bundle = newBundle();
        int rows = 0;
        int start = COPY_HEADER_BYTES;
        for (byte[] message = copy.readFromCopy(); message != null; message = copy.readFromCopy()) {
            if (Buffer.shortAt(message, start) >= 0) {
                decode(message, start + Short.BYTES);
                bundle.writeInt(row.length());
                bundle.write(row.buffer(), 0, row.length());
                rows++;
            }
            start = 0;
            if (bundle.size() >= BUNDLE_BYTES) {
                consumer.accept(new RowBundle(
                        index, bundle, rows, keyless ? placeAfter(range, message) : range.first(), false));
                bundle = newBundle();
                rows = 0;
            }
        }
        consumer.accept(new RowBundle(index, bundle, rows, range.end(), true));
    }

    private static ByteOutput newBundle() {
        return new ByteOutput(BUNDLE_BYTES + (BUNDLE_BYTES >> 4));
    }

    private static Place placeAfter(PageRange range, byte[] message) {
        int tid = message.length - TID_BYTES;
        return new Place(
                range.leaf().oid(),
                Integer.toUnsignedLong(Buffer.intAt(message, tid)),
                Buffer.shortAt(message, tid + Integer.BYTES) + 1);
    }

    private void decode(byte[] message, int start) {
        row.begin(columnCount);
        int at = start;
        for (ValueDecoder decoder : decoders) {
            int length = Buffer.intAt(message, at);
            at += Integer.BYTES;
            if (length < 0) {
                row.addNull();
            } else {
                decoder.write(decoder.readsBinary(), message, at, length, row);
                at += length;
            }
        }
        if (keyless) {
            row.addLong(0);
        }
    }
}

package io.tidewater.postgres.copy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.capture.disk.Spool;
import io.tidewater.postgres.read.PageRange;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.GeneratedColumn;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The rows of one range of pages at one snapshot. What does not fit in memory waits on disk, so reading never waits. */
final class Piece implements AutoCloseable {
    private static final int BUNDLE_BYTES = 256 << 10;
    private static final long MAX_BUNDLES_IN_MEMORY =
            Math.clamp(Runtime.getRuntime().maxMemory() / 128 / BUNDLE_BYTES, 4, 32);

    interface Visitor {
        void row(int index, byte[] bytes, int offset, int length);
    }

    final int number;
    final PageRange range;
    final VisibleTransactions snapshot;

    /** How far the stream must have come before it is given out. */
    long due;

    /** Rows that were counted instead of read. */
    long counted;

    /** With a key: the rows from this index on were written lately. */
    int firstRecent = Integer.MAX_VALUE;

    /** With a key: the hash of each row's. */
    int[] hashes = {};

    /** The generated columns whose expressions do not give these rows' values. */
    List<GeneratedColumn> differing = List.of();

    private final List<ByteOutput> bundles = new ArrayList<>();
    private final Spool overflow;
    private ByteOutput last = new ByteOutput();
    private int rows;

    Piece(int number, PageRange range, VisibleTransactions snapshot, Path file) {
        this.number = number;
        this.range = range;
        this.snapshot = snapshot;
        this.due = snapshot.endOfLog();
        this.overflow = new Spool(file);
    }

    int rows() {
        return rows;
    }

    void add(RowWriter row) {
        last.writeInt(row.length());
        last.write(row.buffer(), 0, row.length());
        rows++;
        if (last.size() >= BUNDLE_BYTES) {
            if (bundles.size() < MAX_BUNDLES_IN_MEMORY && overflow.size() == 0 && last.size() < 2 * BUNDLE_BYTES) {
                bundles.add(last);
            } else {
                overflow.add(last.toByteArray(), 0);
            }
            last = newBundle();
        }
    }

    private static ByteOutput newBundle() {
        return new ByteOutput(BUNDLE_BYTES + (BUNDLE_BYTES >> 4));
    }

    /** Called once. */
    void forEach(Visitor visitor) {
        int index = 0;
        for (ByteOutput bundle : bundles) {
            index = visit(bundle.array(), bundle.size(), index, visitor);
        }
        for (byte[] bundle; (bundle = overflow.next()) != null; ) {
            index = visit(bundle, bundle.length, index, visitor);
        }
        visit(last.array(), last.size(), index, visitor);
    }

    @CanIgnoreReturnValue
    private static int visit(byte[] bundle, int size, int firstIndex, Visitor visitor) {
        int index = firstIndex;
        for (int at = 0; at < size; ) {
            int length = Words.littleInt(bundle, at);
            visitor.row(index++, bundle, at + Integer.BYTES, length);
            at += Integer.BYTES + length;
        }
        return index;
    }

    @Override
    public void close() {
        overflow.close();
    }
}

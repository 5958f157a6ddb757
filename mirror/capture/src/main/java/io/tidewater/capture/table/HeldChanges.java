package io.tidewater.capture.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import io.tidewater.capture.disk.Spool;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A queue of changes that must wait for their table, on disk. */
public final class HeldChanges implements AutoCloseable {
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES + 2;
    private static final int LOOK_AHEAD = 10_000;

    /**
     * @param commit where its commit starts in the log
     * @param isPartial whether the bytes are a {@link PartialUpdate} instead of a row
     */
    public record Change(long commit, int transaction, Operation operation, boolean isPartial, byte[] row) {
        public Change(long commit, int transaction, Operation operation, RowWriter row) {
            this(commit, transaction, operation, false, row.toArray());
        }

        public PartialUpdate update() {
            return PartialUpdate.fromBytes(row, 0);
        }
    }

    private final Supplier<Path> files;
    private Spool reading;
    private Spool writing;
    private @Nullable Change head;
    private long size;

    public HeldChanges(Supplier<Path> files) {
        this.files = files;
        this.reading = new Spool(files.get());
        this.writing = new Spool(files.get());
    }

    public long size() {
        return size;
    }

    public void add(Change change) {
        writing.add(
                ByteBuffer.allocate(HEADER_BYTES + change.row().length)
                        .putLong(change.commit())
                        .putInt(change.transaction())
                        .put((byte) change.operation().ordinal())
                        .put((byte) (change.isPartial() ? 1 : 0))
                        .put(change.row())
                        .array(),
                0);
        size++;
    }

    /** The oldest. There must be one. */
    public Change peek() {
        if (head == null) {
            if (reading.size() == 0) {
                reading.close();
                reading = writing;
                writing = new Spool(files.get());
            }
            head = parse(requireNonNull(reading.next()));
        }
        return head;
    }

    private static Change parse(byte[] bytes) {
        ByteBuffer header = ByteBuffer.wrap(bytes);
        return new Change(
                header.getLong(),
                header.getInt(),
                Operation.values()[header.get()],
                header.get() != 0,
                Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
    }

    /** Of some partial updates that follow the change which was just removed. */
    public List<byte[]> formerKeys() {
        return Streams.stream(Iterators.concat(reading.ahead(), writing.ahead()))
                .limit(LOOK_AHEAD)
                .map(HeldChanges::parse)
                .filter(Change::isPartial)
                .map(change -> change.update().formerKey())
                .toList();
    }

    public Change remove() {
        Change oldest = peek();
        head = null;
        size--;
        return oldest;
    }

    @Override
    public void close() {
        reading.close();
        writing.close();
    }
}

package io.tidewater.table.page;

import static java.util.Objects.requireNonNull;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.codec.Words;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.FormerColumn;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page after another on one thread, into buffers that it keeps, so that it makes no garbage. A small page takes one
 * read, and any other one for each column. Nothing is parsed before its checksum has matched.
 */
public final class PageReader {
    /** Copying so many bytes costs about what the reads of a few columns do. */
    private static final int MOST_WHOLE_BYTES = 32 << 10;

    /** Ranges of parts that readers have verified. What they hold never changes. */
    public interface Shared {
        byte @Nullable [] get(Directory part, int offset, int length);

        void put(Directory part, int offset, int length, byte[] bytes);
    }

    private static final class Room {
        byte[] bytes = {};

        byte[] atLeast(int length) {
            bytes = bytes.length >= length ? bytes : new byte[length + length / 4];
            return bytes;
        }
    }

    /** Room for one column of the open page. */
    private static final class Slot {
        final PackedColumn packed;
        final Room room = new Room();
        int columnId;

        Slot(PackedColumn.Scratch scratch) {
            packed = new PackedColumn(scratch);
        }
    }

    private final PackedColumn.Scratch scratch = new PackedColumn.Scratch();
    private final List<Slot> slots = new ArrayList<>();
    private @Nullable PartSource part;
    private @Nullable Shared shared;
    private int page;
    private int rows;
    private int slotsInUse;
    /** The start of the page, or all of a small one. */
    private byte @Nullable [] front;

    private final Room frontRoom = new Room();

    /** It reads nothing yet. The columns of the page before are void from now on. */
    public void open(PartSource source, int number) {
        part = source;
        page = number;
        rows = source.directory().rows(number);
        slotsInUse = 0;
        front = null;
    }

    /** Until it is closed, it takes what others have read, and leaves them what it reads. That much is then garbage. */
    public void shareWith(Shared others) {
        shared = others;
    }

    /** Lets go of the open page's source. */
    public void close() {
        part = null;
        shared = null;
        front = null;
        slotsInUse = 0;
    }

    public int rows() {
        return rows;
    }

    public int blocks() {
        return Blocks.count(rows);
    }

    public int rows(int block) {
        return Blocks.rows(rows, block);
    }

    /** The heap that its buffers take. */
    public long retainedBytes() {
        long bytes = frontRoom.bytes.length + 3L * Long.BYTES * Blocks.ROWS;
        for (Slot slot : slots) {
            bytes += slot.room.bytes.length + slot.packed.retainedBytes();
        }
        return bytes;
    }

    /**
     * The column under the type that is asked for. One that the page lacks reads as its {@link FormerColumn}, or else as its
     * initial default.
     *
     * @throws CorruptDataException if its bytes are damaged
     */
    public PackedColumn column(Column column) {
        for (int i = 0; i < slotsInUse; i++) {
            if (slots.get(i).columnId == column.id()) {
                return slots.get(i).packed;
            }
        }
        PartSource source = requireNonNull(part);
        int place = source.directory().placeOf(column.id());
        ColumnVector absent = place < 0 ? lacking(source.directory(), column) : null;
        if (slotsInUse == slots.size()) {
            slots.add(new Slot(scratch));
        }
        Slot slot = slots.get(slotsInUse);
        if (absent != null) {
            repack(absent, slot);
        } else {
            if (!load(source, place, slot)) {
                load(source, source.directory().baseOf(place), slot);
                slot.packed.use(requireNonNull(source.dictionaries().lookupOf(column.id())));
            } else if (slot.packed.form() == ChunkForm.CODES) {
                slot.packed.use(source.dictionaries().of(column.id()));
            }
            ChunkForm form = slot.packed.form();
            if ((form == ChunkForm.NUMBERS || form == ChunkForm.LOOKED_UP)
                    && !column.type().isLong()) {
                repack(((LongVector) vectorOf(slot.packed, true)).widened(), slot);
            }
        }
        slot.columnId = column.id();
        slotsInUse++;
        return slot.packed;
    }

    /** All rows of a column, to be kept. */
    public ColumnVector vector(Column column) {
        return vectorOf(column(column), column.type().isLong());
    }

    /** All rows of these columns, to be kept. */
    public RowBlock read(List<Column> columns) {
        return new RowBlock(columns.stream().map(this::vector).toList());
    }

    private static ColumnVector vectorOf(PackedColumn packed, boolean isLong) {
        var buffer = new ColumnBuffer(isLong);
        packed.readAll(buffer);
        return buffer.copy();
    }

    private ColumnVector lacking(Directory directory, Column column) {
        return FormerColumn.storedIn(id -> directory.placeOf(id) >= 0, column)
                .map(former -> ColumnVector.converted(vector(former.column()), former))
                .orElseGet(() -> ColumnVector.repeat(
                        column.type(), column.initialDefault().orElse(null), rows));
    }

    /** Pages outlive few changes of a schema, so those need no quicker way. */
    private void repack(ColumnVector values, Slot slot) {
        var buffer = new ColumnBuffer(values instanceof LongVector);
        buffer.append(values, 0, rows);
        var out = new ByteOutput();
        new ChunkPacker().pack(buffer, null, out);
        slot.room.bytes = out.reserve(BitFields.SLACK);
        slot.packed.view(slot.room.bytes, 0, rows);
    }

    /** Returns false if the chunk is empty, since the column is looked up. */
    private boolean load(PartSource source, int place, Slot slot) {
        Directory directory = source.directory();
        int offset = directory.offset(page);
        boolean large = directory.isLarge(page);
        boolean whole = directory.length(page) <= MOST_WHOLE_BYTES;
        int headBytes = PageLayout.headBytes(directory.columnCount());
        if (!large && front == null) {
            front = read(source, offset, whole ? directory.length(page) : headBytes, headBytes, frontRoom);
        }
        int from = large ? directory.chunkEnd(page, place - 1) : place == 0 ? headBytes : chunkEnd(place - 1);
        int length = (large ? directory.chunkEnd(page, place) : chunkEnd(place)) - from;
        if (length == 0) {
            return false;
        }
        if (whole && isIntactInFront(directory.length(page) + BitFields.SLACK + place, from, length)) {
            slot.packed.view(requireNonNull(front), from, rows);
        } else {
            slot.packed.view(read(source, offset + from, length, length, slot.room), 0, rows);
        }
        return true;
    }

    /** A shared array has a byte for each chunk after its end, which the first reader to verify that chunk sets. */
    private boolean isIntactInFront(int mark, int from, int length) {
        byte[] bytes = requireNonNull(front);
        if (shared == null) {
            return isIntact(bytes, from, length);
        } else if (bytes[mark] == 0 && isIntact(bytes, from, length)) {
            bytes[mark] = 1;
        }
        return bytes[mark] != 0;
    }

    private int chunkEnd(int place) {
        return Words.littleInt(requireNonNull(front), place * Integer.BYTES);
    }

    /** Reads a range, whose first so many bytes end with their checksum. */
    private byte[] read(PartSource source, int offset, int length, int checked, Room room) {
        if (shared == null || length > MOST_WHOLE_BYTES) {
            return verified(source, offset, length, checked, room.atLeast(length + BitFields.SLACK));
        }
        byte[] bytes = shared.get(source.directory(), offset, length);
        if (bytes == null) {
            bytes = verified(
                    source,
                    offset,
                    length,
                    checked,
                    new byte[length + BitFields.SLACK + source.directory().columnCount()]);
            shared.put(source.directory(), offset, length, bytes);
        }
        return bytes;
    }

    private static byte[] verified(PartSource source, int offset, int length, int checked, byte[] bytes) {
        source.read(offset, length, bytes);
        if (isIntact(bytes, 0, checked)) {
            return bytes;
        }
        if (source.distrust(offset, length)) {
            source.read(offset, length, bytes);
            if (isIntact(bytes, 0, checked)) {
                return bytes;
            }
        }
        throw new CorruptDataException("A page of an index is damaged: its checksum does not match")
                .in(source.directory().object());
    }

    private static boolean isIntact(byte[] bytes, int from, int length) {
        int checked = length - Integer.BYTES;
        return ByteOutput.checksum(bytes, from, checked) == Words.littleInt(bytes, from + checked);
    }
}

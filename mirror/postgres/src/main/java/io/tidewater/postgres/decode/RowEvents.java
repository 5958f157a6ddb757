package io.tidewater.postgres.decode;

import io.tidewater.capture.table.PartialUpdate;
import io.tidewater.postgres.rows.RowLimit;
import io.tidewater.postgres.rows.ValueDecoder;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.slot.Intake;
import io.tidewater.postgres.slot.Message;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Turns the inserts, updates and deletes of one relation into the mirror's changes. */
final class RowEvents {
    /** Takes a change, and returns false if it deletes a row that the mirror lacks. */
    interface Changes {
        boolean accept(MirroredTable table, Operation operation, RowWriter row);

        /** Returns false if the omitted values cannot be had. */
        default boolean accept(MirroredTable table, PartialUpdate update) {
            return false;
        }
    }

    /** The space in which one thread decodes. */
    static final class Scratch {
        final Tuple before = new Tuple();
        final Tuple after = new Tuple();
        final RowWriter row = new RowWriter();

        final RowLimit limit;

        Scratch(RowLimit limit) {
            this.limit = limit;
        }
    }

    private final MirroredTable table;
    private final int[] cells;
    private final ValueDecoder[] decoders;
    private final boolean[] inKey;
    private final boolean keyless;
    private final Tuple before;
    private final Tuple after;
    private final RowWriter row;
    private final RowLimit limit;

    RowEvents(MirroredTable table, int[] cells, Scratch scratch) {
        this.table = table;
        this.cells = cells;
        this.decoders = table.decoders();
        this.keyless = table.schema().hasRowId();
        this.inKey = new boolean[cells.length];
        for (int i = 0; i < cells.length; i++) {
            inKey[i] = keyless
                    || table.source()
                            .key()
                            .contains(table.source().columns().get(i).number());
        }
        this.before = scratch.before;
        this.after = scratch.after;
        this.row = scratch.row;
        this.limit = scratch.limit;
    }

    /** Returns false if the event does not say enough to keep the table right. */
    boolean decode(char type, Message message, Changes changes) {
        char part = message.readByte();
        boolean hasOld = part != 'N';
        if (part == Intake.ROW_DROPPED || (keyless && type != 'I' && part != 'O')) {
            return false;
        }
        if (hasOld) {
            before.read(message);
            if (type == 'D') {
                return changes.accept(table, Operation.DELETE, keyOf(before));
            }
            message.readByte();
        }
        after.read(message);
        if (message.array().length > limit.bytes()
                && Arrays.stream(cells).mapToLong(after::length).sum() > limit.bytes()) {
            return false;
        }
        BitSet omitted = omittedValues(hasOld);
        if (omitted != null) {
            byte[] formerKey = keyOf(hasOld ? before : after).toArray();
            writeNewRow(hasOld);
            return !keyless && changes.accept(table, new PartialUpdate(formerKey, row.toArray(), omitted));
        }
        boolean moved = hasOld && (keyless || keyChanged());
        if (moved && !changes.accept(table, Operation.DELETE, keyOf(before))) {
            return false;
        }
        writeNewRow(hasOld);
        return changes.accept(table, type == 'I' || moved ? Operation.INSERT : Operation.UPDATE, row);
    }

    /** The columns whose values the log has in neither the old row nor the new, or null if there are none. */
    private @Nullable BitSet omittedValues(boolean hasOld) {
        BitSet omitted = null;
        for (int i = 0; i < cells.length; i++) {
            if (after.isUnchanged(cells[i]) && !(hasOld && before.hasValue(cells[i]))) {
                omitted = omitted == null ? new BitSet() : omitted;
                omitted.set(i);
            }
        }
        return omitted;
    }

    private boolean keyChanged() {
        for (int i = 0; i < cells.length; i++) {
            if (inKey[i] && !after.isUnchanged(cells[i]) && !after.sameValue(cells[i], before)) {
                return true;
            }
        }
        return false;
    }

    private RowWriter keyOf(Tuple tuple) {
        row.begin(table.schema().columns().size());
        for (int i = 0; i < cells.length; i++) {
            if (inKey[i]) {
                tuple.write(cells[i], decoders[i], row);
            } else {
                row.addNull();
            }
        }
        return keyless ? row.addLong(0) : row;
    }

    private void writeNewRow(boolean hasOld) {
        row.begin(table.schema().columns().size());
        for (int i = 0; i < cells.length; i++) {
            if (!after.isUnchanged(cells[i])) {
                after.write(cells[i], decoders[i], row);
            } else if (hasOld) {
                before.write(cells[i], decoders[i], row);
            } else {
                row.addNull();
            }
        }
        if (keyless) {
            row.addLong(0);
        }
    }
}

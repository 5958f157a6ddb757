package io.tidewater.postgres.stream;

import io.tidewater.postgres.tables.MirroredTable;
import io.tidewater.postgres.tables.ValueDecoder;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;

/** Turns the inserts, updates and deletes of one relation into the mirror's changes. */
final class RowEvents {
    /** Takes a change, and returns false if it deletes a row that the mirror lacks. */
    interface Changes {
        boolean accept(MirroredTable table, Operation operation, RowWriter row);
    }

    /** The space in which one thread decodes. */
    static final class Scratch {
        final Tuple before = new Tuple();
        final Tuple after = new Tuple();
        final RowWriter row = new RowWriter();
    }

    private final MirroredTable table;
    private final int[] cells;
    private final ValueDecoder[] decoders;
    private final boolean[] inKey;
    private final boolean keyless;
    private final Tuple before;
    private final Tuple after;
    private final RowWriter row;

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
    }

    /** Returns false if the event does not say enough to keep the table right. */
    boolean decode(char type, Message message, Changes changes) {
        char part = message.readByte();
        boolean hasOld = part != 'N';
        if (keyless && type != 'I' && part != 'O') {
            return false;
        }
        if (hasOld) {
            before.read(message);
            if (type == 'D') {
                return changes.accept(table, Operation.DELETE, oldKey());
            }
            message.readByte();
        }
        after.read(message);
        boolean moved = hasOld && (keyless || keyChanged());
        if (moved && !changes.accept(table, Operation.DELETE, oldKey())) {
            return false;
        }
        return writeNewRow(hasOld)
                && changes.accept(table, type == 'I' || moved ? Operation.INSERT : Operation.UPDATE, row);
    }

    private boolean keyChanged() {
        for (int i = 0; i < cells.length; i++) {
            if (inKey[i] && !after.isUnchanged(cells[i]) && !after.sameValue(cells[i], before)) {
                return true;
            }
        }
        return false;
    }

    private RowWriter oldKey() {
        row.begin(table.schema().columns().size());
        for (int i = 0; i < cells.length; i++) {
            if (inKey[i]) {
                before.write(cells[i], decoders[i], row);
            } else {
                row.addNull();
            }
        }
        return keyless ? row.addLong(0) : row;
    }

    private boolean writeNewRow(boolean hasOld) {
        row.begin(table.schema().columns().size());
        for (int i = 0; i < cells.length; i++) {
            if (!after.isUnchanged(cells[i])) {
                after.write(cells[i], decoders[i], row);
            } else if (hasOld && before.hasValue(cells[i])) {
                before.write(cells[i], decoders[i], row);
            } else {
                return false;
            }
        }
        if (keyless) {
            row.addLong(0);
        }
        return true;
    }
}

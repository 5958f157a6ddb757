package io.tidewater.executor.aggregate;

import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Copies of some rows of a call's inputs, each with its group. */
final class KeptRows {
    private final List<Appender> columns = new ArrayList<>();
    private int[] groups = {};
    private int size;

    void add(List<Vector> inputs, int[] rows, int[] groupOfRow) {
        for (int i = 0; i < inputs.size(); i++) {
            if (i == columns.size()) {
                columns.add(Appender.sharingStrings(inputs.get(i).representation(), rows.length));
            }
            columns.get(i).addAll(inputs.get(i).take(rows));
        }
        if (size + rows.length > groups.length) {
            groups = Arrays.copyOf(groups, 2 * size + rows.length);
        }
        for (int row : rows) {
            groups[size++] = groupOfRow[row];
        }
    }

    void addAll(KeptRows other, int[] groupOf) {
        add(other.inputs(), Selections.all(other.size), Selections.compose(groupOf, other.groupOfRow()));
    }

    void writeTo(ByteOutput out) {
        StateCodec.writeVectors(out, inputs());
        StateCodec.writeInts(out, groups, size);
    }

    void readFrom(ByteInput in) {
        List<Vector> inputs = StateCodec.readVectors(in);
        int[] groupOfRow = StateCodec.readInts(in);
        add(inputs, Selections.all(groupOfRow.length), groupOfRow);
    }

    List<Vector> inputs() {
        return columns.stream().map(Appender::vector).toList();
    }

    int[] groupOfRow() {
        return Arrays.copyOf(groups, size);
    }

    int size() {
        return size;
    }

    long retainedBytes() {
        return (long) Integer.BYTES * groups.length
                + columns.stream().mapToLong(Appender::retainedBytes).sum();
    }
}

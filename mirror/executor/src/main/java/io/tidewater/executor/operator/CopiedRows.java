package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.Arrays;
import java.util.Set;

/** What a step has made of some blocks, if that is just those of their rows that may still show in its result. */
abstract class CopiedRows implements Folding.Partial {
    private final Slot[] slots;
    private final Appender[] columns;
    private int size;

    CopiedRows(Slot[] slots) {
        this.slots = slots;
        columns = new Appender[slots.length];
        replaceBy(RowSet.EMPTY);
    }

    /** Keeps as few of its rows as it can. */
    abstract void dropBeaten(QueryRun run);

    final void append(RowSet rows) {
        for (int i = 0; !rows.isEmpty() && i < slots.length; i++) {
            columns[i].addAll(rows.column(slots[i]));
        }
        size += rows.size();
    }

    final void replaceBy(RowSet rows) {
        Arrays.setAll(columns, i -> Appender.of(slots[i].type(), 0));
        size = 0;
        append(rows);
    }

    @Override
    public final Folding.Partial merged(Folding.Partial other, QueryRun run) {
        append(other.rows(run));
        return this;
    }

    @Override
    public final void writeTo(ByteOutput out, Set<Slot> apart, QueryRun run) {
        dropBeaten(run);
        out.writeVarLong(size);
        StateCodec.writeVectors(out, Arrays.asList(vectors()));
    }

    @Override
    public final void mergeFrom(ByteInput in, QueryRun run) {
        append(RowSet.of(in.readVarInt(), slots, StateCodec.readVectors(in).toArray(Vector[]::new)));
    }

    @Override
    public final RowSet rows(QueryRun run) {
        return size == 0 ? RowSet.EMPTY : RowSet.of(size, slots, vectors());
    }

    private Vector[] vectors() {
        Vector[] vectors = new Vector[columns.length];
        Arrays.setAll(vectors, i -> columns[i].vector());
        return vectors;
    }

    @Override
    public final int size() {
        return size;
    }

    @Override
    public final long retainedBytes() {
        long bytes = 0;
        for (Appender column : columns) {
            bytes += column.retainedBytes();
        }
        return bytes;
    }
}

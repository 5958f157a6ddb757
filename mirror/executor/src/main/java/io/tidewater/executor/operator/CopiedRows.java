package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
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
    private final Slot[] totals;
    private int size;
    private long total;

    /** @param totals get the number of all rows that it has {@linkplain #count counted} */
    CopiedRows(Slot[] slots, Slot[] totals) {
        this.totals = totals;
        this.slots = slots;
        columns = new Appender[slots.length];
        replaceBy(RowSet.EMPTY);
    }

    /** Keeps as few of its rows as it can. */
    abstract void dropBeaten(QueryRun run);

    static RowSet withTotal(RowSet rows, Slot[] totals, long total) {
        if (totals.length == 0 || rows.isEmpty()) {
            return rows;
        }
        return rows.with(new ColumnGroup(
                totals,
                rows.size(),
                ColumnGroup.Access.CHOSEN_ROWS,
                (_, count, _) -> _ -> Vector.repeat(SqlType.INT8, total, count)));
    }

    final void count(int rows) {
        total += rows;
    }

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
        total += ((CopiedRows) other).total;
        return this;
    }

    @Override
    public final void writeTo(ByteOutput out, Set<Slot> apart, QueryRun run) {
        dropBeaten(run);
        out.writeVarLong(total);
        out.writeVarLong(size);
        StateCodec.writeVectors(out, Arrays.asList(vectors()));
    }

    @Override
    public final void mergeFrom(ByteInput in, QueryRun run) {
        total += in.readVarLong();
        append(RowSet.of(in.readVarInt(), slots, StateCodec.readVectors(in).toArray(Vector[]::new)));
    }

    @Override
    public final RowSet rows(QueryRun run) {
        return size == 0 ? RowSet.EMPTY : withTotal(RowSet.of(size, slots, vectors()), totals, total);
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

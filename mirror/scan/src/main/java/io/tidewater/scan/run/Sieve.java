package io.tidewater.scan.run;

import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.Batch;
import io.tidewater.scan.RowTest;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.VectorBuffer;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Applies a {@link RowTest} to one scan's row groups, for as long as it drops enough rows to repay its cost. */
final class Sieve {
    /** After so many groups in a row of which it has kept most rows, it is tried on only a few. */
    private static final int PATIENCE = 4;

    private static final int GROUPS_PER_TRY = 32;

    private static final int CHUNK_ROWS = 4096;

    private static final byte UNTESTED = 0;
    private static final byte PASSES = 1;
    private static final byte FAILS = 2;

    /** What one thread uses from group to group. After a failure it is dropped, since its verdicts may be half made. */
    private final class Room {
        final List<VectorBuffer> buffers =
                columns.stream().map(_ -> new VectorBuffer()).toList();
        byte[] verdicts = {};
        private int[] rows = {};

        /** The offsets of the dictionary that it met last. */
        private int @Nullable [] dictionary;

        int[] rows(int count) {
            rows = rows.length < count ? new int[count] : rows;
            return rows;
        }

        /** So it does if the entries are fewer than the group's rows, or the groups share them. */
        @SuppressWarnings("ReferenceEquality") // A dictionary is known by its offsets.
        boolean judgesEntries(BytesVector strings, boolean beginsGroup, int rowsOfGroup) {
            if (strings.codes() == null) {
                return false;
            }
            boolean known = strings.offsets() == dictionary;
            if (!known) {
                dictionary = strings.offsets();
                verdicts = new byte[0];
            }
            if (verdicts.length == 0 && (strings.entryCount() < rowsOfGroup || (known && beginsGroup))) {
                verdicts = new byte[strings.entryCount() + 1];
            }
            return verdicts.length > 0;
        }
    }

    private final Queue<Room> rooms = new ConcurrentLinkedQueue<>();
    private final RowTest test;
    private final List<Column> columns;
    private final AtomicInteger groupsWithoutGain = new AtomicInteger();
    private final AtomicInteger groupsPassedBy = new AtomicInteger();

    Sieve(RowTest test, IntFunction<Column> table) {
        this.test = test;
        columns = test.columnIds().stream().map(table::apply).toList();
    }

    /** @param selection must hold only rows that the statement may see */
    void narrow(Function<Column, DecodedColumn> group, Selection selection) {
        if (selection.isEmpty()
                || (groupsWithoutGain.get() >= PATIENCE && groupsPassedBy.incrementAndGet() % GROUPS_PER_TRY != 0)) {
            return;
        }

        List<DecodedColumn> values = columns.stream().map(group).toList();
        Room room = Objects.requireNonNullElseGet(rooms.poll(), Room::new);
        int before = selection.count();
        long[] kept = Bits.allocate(selection.size());
        int[] rows = room.rows(Math.min(before, CHUNK_ROWS));
        for (int next = 0, count; (count = selection.rowsFrom(next, rows)) > 0; next = rows[count - 1] + 1) {
            List<ColumnVector> vectors = new ArrayList<>(values.size());
            for (int i = 0; i < values.size(); i++) {
                vectors.add(values.get(i).take(selection, rows, count, room.buffers.get(i)));
            }
            if (vectors.size() == 1
                    && vectors.getFirst() instanceof BytesVector strings
                    && room.judgesEntries(strings, next == 0, before)) {
                keepByEntries(strings, rows, count, room.verdicts, kept);
            } else {
                for (int place : test.passing(new Batch(count, vectors))) {
                    Bits.set(kept, rows[place]);
                }
            }
        }
        rooms.add(room);
        selection.retain(kept);
        if (3 * selection.count() <= 2 * before) {
            groupsWithoutGain.set(0);
        } else {
            groupsWithoutGain.incrementAndGet();
        }
    }

    /** Tests one row for each new entry of a dictionary. Entries that only hidden rows have must stay untested, since a failure can show. */
    private void keepByEntries(BytesVector strings, int[] rows, int count, byte[] verdicts, long[] kept) {
        ImmutableIntArray.Builder untested = ImmutableIntArray.builder();
        for (int place = 0; place < count; place++) {
            if (verdicts[entryOf(strings, place)] == UNTESTED) {
                verdicts[entryOf(strings, place)] = FAILS;
                untested.add(place);
            }
        }
        int[] examples = untested.build().toArray();
        if (examples.length > 0) {
            for (int place : test.passing(new Batch(examples.length, List.of(strings.take(examples))))) {
                verdicts[entryOf(strings, examples[place])] = PASSES;
            }
        }
        for (int place = 0; place < count; place++) {
            kept[rows[place] >>> 6] |= (verdicts[entryOf(strings, place)] & (long) PASSES) << rows[place];
        }
    }

    /** Null counts as one more entry. */
    private static int entryOf(BytesVector strings, int row) {
        return strings.isNull(row) ? strings.entryCount() : strings.entry(row);
    }
}

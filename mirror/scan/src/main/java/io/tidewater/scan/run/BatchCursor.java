package io.tidewater.scan.run;

import com.google.common.collect.Lists;
import io.tidewater.base.Work;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.VectorBuffer;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.page.Blocks;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Cuts hits into batches. Only here are the output columns read, and only for the rows that survived. */
final class BatchCursor implements Scan.Cursor {
    private static final int MAX_HITS_AHEAD = 16;
    private static final int LARGE_BYTES = 2 << 20;

    /** @param group absent if the hit has a copy of its rows */
    private record Found(@Nullable Group group, Hit hit) {}

    private final Supplier<@Nullable Hit> hits;
    private final TableView view;
    private final List<Column> output;
    private final Reading reading;
    private final int maxRows;

    /** Held for the whole hit, so that a cache too small for them does not decode them again for each batch. */
    private final List<DecodedColumn> columns = new ArrayList<>();

    /** While a hit's columns are on their way, further hits are found and theirs fetched too. */
    private final Deque<Found> ahead = new ArrayDeque<>();

    private final AtomicLong passBytes;
    private long columnBytes;
    private long heldBytes;
    private long coldHits;
    private final @Nullable List<VectorBuffer> buffers;
    private @Nullable Group current;
    private Selection selection = Selection.none(0);
    private int[] rows = {};
    private int nextRow;
    private int rowsLeft;

    /** @param isTransient see {@link Scan.Pass#transientCursor} */
    BatchCursor(
            Supplier<@Nullable Hit> hits,
            TableView view,
            List<Column> output,
            Reading reading,
            AtomicLong passBytes,
            int maxRows,
            boolean isTransient) {
        this.maxRows = maxRows;
        buffers = isTransient ? output.stream().map(_ -> new VectorBuffer()).toList() : null;
        this.passBytes = passBytes;
        this.reading = reading;
        this.hits = hits;
        this.view = view;
        this.output = output;
    }

    @Override
    public @Nullable Batch next() {
        if (rowsLeft == 0 && !reading.run(this::advance)) {
            return null;
        }
        int most = Math.min(rowsLeft, maxRows);
        if (buffers == null || rows.length < most) {
            rows = new int[most];
        }
        int listed = output.isEmpty() ? most : selection.rowsFrom(nextRow, rows);
        int count = buffers != null && listed < rowsLeft && !output.isEmpty() ? endOfWholeBlocks(listed) : listed;
        nextRow = rows[count - 1] + 1;
        rowsLeft -= count;
        if (buffers != null || columnBytes < LARGE_BYTES) {
            // A column that was evicted meanwhile is read again.
            return reading.run(() -> take(count));
        }
        // Its reader can count the copy only once that has been made.
        return Work.briefly(() -> {
            Work.charge(columnBytes * count / selection.size());
            return reading.run(() -> take(count));
        });
    }

    /** A block that two batches shared would be unpacked twice. */
    private int endOfWholeBlocks(int count) {
        int found = Arrays.binarySearch(rows, 0, count, (rows[count - 1] + 1) & -Blocks.ROWS);
        int end = found >= 0 ? found : -found - 1;
        return 2 * end >= count ? end : count;
    }

    private Batch take(int count) {
        List<ColumnVector> vectors = new ArrayList<>(columns.size());
        for (int i = 0; i < columns.size(); i++) {
            vectors.add(
                    buffers == null
                            ? columns.get(i).take(rows)
                            : columns.get(i).take(selection, rows, count, buffers.get(i)));
        }
        return new Batch(count, vectors);
    }

    private boolean advance() {
        columns.clear();
        if (columnBytes >= LARGE_BYTES) {
            reading.holdColumns(-columnBytes);
        }
        columnBytes = 0;
        if (current != null) {
            current.finish();
            current = null;
        }
        while (ahead.isEmpty() || (ahead.size() < Math.min(coldHits, MAX_HITS_AHEAD) && !isAtHand(ahead.element()))) {
            Hit hit = hits.get();
            if (hit == null) {
                break;
            }
            var found = new Found(hit.copy() == null ? hit.in(view) : null, hit);
            ahead.add(found);
            if (found.group != null && !isAtHand(found)) {
                found.group.readAhead(output);
                coldHits++;
            }
        }
        Found first = ahead.poll();
        if (first == null) {
            noteHeld();
            return false;
        }
        columns.addAll(
                first.group == null
                        ? Objects.requireNonNull(first.hit.copy())
                        : Lists.transform(output, first.group::column));
        current = first.group;
        selection = first.hit.selection();
        rowsLeft = first.hit.count();
        nextRow = 0;
        noteHeld();
        return true;
    }

    /** Its reader holds a batch, which may be a copy of all that. */
    private void noteHeld() {
        for (DecodedColumn column : columns) {
            columnBytes += column.retainedBytes();
        }
        if (columnBytes >= LARGE_BYTES) {
            reading.holdColumns(columnBytes);
        }
        long now = 2 * columnBytes;
        for (Found found : ahead) {
            now += found.group != null && found.group.isPassing()
                    ? found.group.part().file().groupBytes()
                    : 0;
        }
        passBytes.addAndGet(now - heldBytes);
        heldBytes = now;
    }

    private boolean isAtHand(Found found) {
        return found.group == null || found.group.isAtHand(output);
    }
}

package io.tidewater.scan.run;

import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Cuts hits into batches. Only here are the output columns read, and only for the rows that survived. */
final class BatchCursor implements Scan.Cursor {
    private static final int MAX_HITS_AHEAD = 16;

    private record Found(Group group, int[] rows) {}

    private final Supplier<@Nullable Hit> hits;
    private final TableView view;
    private final List<Column> output;
    private final Reading reading;

    /** Held for the whole hit, so that a cache too small for them does not decode them again for each batch. */
    private final List<DecodedColumn> columns = new ArrayList<>();

    /** While a hit's columns are on their way, further hits are found and theirs fetched too. */
    private final Deque<Found> ahead = new ArrayDeque<>();

    private final AtomicLong passBytes;
    private long heldBytes;
    private long coldHits;
    private int[] rows = {};
    private int next;

    BatchCursor(
            Supplier<@Nullable Hit> hits, TableView view, List<Column> output, Reading reading, AtomicLong passBytes) {
        this.passBytes = passBytes;
        this.reading = reading;
        this.hits = hits;
        this.view = view;
        this.output = output;
    }

    @Override
    public @Nullable Batch next() {
        if (next == rows.length && !reading.run(this::advance)) {
            return null;
        }
        int end = Math.min(rows.length, next + Scan.BATCH_ROWS);
        int[] taken = end - next == rows.length ? rows : Arrays.copyOfRange(rows, next, end);
        next = end;
        List<ColumnVector> vectors = new ArrayList<>(columns.size());
        columns.forEach(column -> vectors.add(column.take(taken)));
        return new Batch(taken.length, vectors);
    }

    private boolean advance() {
        columns.clear();
        while (ahead.isEmpty() || (ahead.size() < Math.min(coldHits, MAX_HITS_AHEAD) && !isAtHand(ahead.element()))) {
            Hit hit = hits.get();
            if (hit == null) {
                break;
            }
            var found = new Found(hit.in(view), hit.rows());
            ahead.add(found);
            if (!isAtHand(found)) {
                found.group.readAhead(output);
                coldHits++;
            }
        }
        Found first = ahead.poll();
        if (first == null) {
            noteHeld();
            return false;
        }
        output.forEach(column -> columns.add(first.group.column(column)));
        rows = first.rows;
        next = 0;
        noteHeld();
        return true;
    }

    /** Its reader holds a batch, which may be a copy of all that. */
    private void noteHeld() {
        long now = 0;
        for (DecodedColumn column : columns) {
            now += 2 * column.retainedBytes();
        }
        for (Found found : ahead) {
            now += found.group.isPassing() ? found.group.part().file().groupBytes() : 0;
        }
        passBytes.addAndGet(now - heldBytes);
        heldBytes = now;
    }

    private boolean isAtHand(Found found) {
        return found.group.isAtHand(output);
    }
}

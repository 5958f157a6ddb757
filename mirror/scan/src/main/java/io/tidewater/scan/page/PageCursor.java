package io.tidewater.scan.page;

import com.google.common.collect.Iterators;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.table.page.ColumnBuffer;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.ColumnVector;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Packs the blocks of a {@link Walk} into batches. */
final class PageCursor implements Scan.Cursor {
    private static final int MOST_COPIED_ROWS = 16 << 10;

    /** A batch takes no further block once a column's strings are so long. */
    private static final int MANY_STRING_BYTES = 1 << 20;

    private final PagePass pass;
    private final List<Column> output;
    private final int maxRows;
    private final boolean isTransient;
    private final ColumnBuffer[] columns;
    private @Nullable Walk walk;
    private boolean walked;
    private long heldBytes;
    private Iterator<Batch> recovered = Collections.emptyIterator();

    PageCursor(PagePass pass, List<Column> output, int maxRows, boolean isTransient) {
        this.pass = pass;
        this.output = output;
        this.maxRows = Math.min(maxRows, isTransient ? Scan.BATCH_ROWS : MOST_COPIED_ROWS);
        this.isTransient = isTransient;
        columns = new ColumnBuffer[output.size()];
        walk = new Walk(pass, Masks.Rows.LIVE);
    }

    @Override
    public @Nullable Batch next() {
        Walk open = walk;
        if (open != null) {
            int size = walked ? 0 : fill(open);
            Batch batch = size == 0 ? null : batchOf(size);
            boolean ends = walked && (batch == null || !isTransient);
            long holds = ends ? 0 : open.buffers().retainedBytes();
            pass.noteHeld(holds - heldBytes);
            heldBytes = holds;
            if (ends) {
                walk = null;
                open.close();
                if (open.finishedLast()) {
                    recovered = Iterators.concat(Iterators.transform(pass.recover(), all -> all.cut(maxRows)));
                }
            }
            if (batch != null) {
                return batch;
            }
        }
        return recovered.hasNext() ? recovered.next() : null;
    }

    private int fill(Walk open) {
        Buffers.Columns room = isTransient ? open.buffers().shown : open.buffers().copied;
        Arrays.setAll(columns, i -> room.get(i, output.get(i)));
        int size = 0;
        while (true) {
            if (open.count() == 0 && !open.next()) {
                walked = true;
                return size;
            }
            if (size > 0 && (size + open.count() > maxRows || hasLongStrings(size))) {
                return size;
            }
            int rows = Math.min(open.count(), maxRows);
            for (int i = 0; i < columns.length; i++) {
                open.read(output.get(i), rows, columns[i]);
            }
            open.skip(rows);
            size += rows;
        }
    }

    private boolean hasLongStrings(int size) {
        for (ColumnBuffer column : columns) {
            if (!column.isLong() && column.table() == null && column.start(size) > MANY_STRING_BYTES) {
                return true;
            }
        }
        return false;
    }

    private Batch batchOf(int size) {
        var vectors = new ColumnVector[columns.length];
        Arrays.setAll(vectors, i -> isTransient ? columns[i].view() : columns[i].copy());
        return new Batch(size, Arrays.asList(vectors));
    }
}

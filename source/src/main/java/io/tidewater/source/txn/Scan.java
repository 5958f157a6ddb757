package io.tidewater.source.txn;

import io.tidewater.source.commitlog.Change;
import io.tidewater.source.replica.View;
import io.tidewater.source.storage.KeyRange;
import io.tidewater.source.storage.RowSnapshot;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement's snapshot of a key range: what was committed when it began, with its transaction's earlier changes laid
 * over that. It never sees the statement's own changes.
 */
public final class Scan implements AutoCloseable {
    private final View view;
    private final long reader;
    private final List<Change.Row> own;
    private final RowSnapshot.@Nullable Cursor cursor;
    private @Nullable Version stored;
    private int nextOwn;

    /** Takes over the view. A range of one key is looked up, which unlike a seek can use the bloom filters. */
    Scan(View view, long reader, KeyRange range, List<Change.Row> own) {
        this.view = view;
        this.reader = reader;
        this.own = own;
        boolean oneKey = Arrays.equals(range.to(), KeyRange.justAfter(range.from()));
        cursor = oneKey ? null : view.rows().scan(range);
        try {
            stored = oneKey ? Version.stored(range.from(), view.rows().get(range.from()), view, reader) : readStored();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** The next key that has a row, or null at the end. */
    public @Nullable Version next() {
        while (stored != null || nextOwn < own.size()) {
            int order = stored == null
                    ? 1
                    : nextOwn == own.size()
                            ? -1
                            : Arrays.compareUnsigned(
                                    stored.key(), own.get(nextOwn).key());
            Version found = order < 0 ? stored : Version.own(own.get(nextOwn++));
            if (order <= 0) {
                stored = readStored();
            }
            if (found != null && found.row() != null) {
                return found;
            }
        }
        return null;
    }

    View view() {
        return view;
    }

    private @Nullable Version readStored() {
        return cursor != null && cursor.next() ? Version.stored(cursor.key(), cursor.value(), view, reader) : null;
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
        }
        view.close();
    }
}

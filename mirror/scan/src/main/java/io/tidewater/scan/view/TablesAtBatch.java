package io.tidewater.scan.view;

import io.tidewater.scan.split.TableParts;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.Span;

/** All tables at one position. */
public interface TablesAtBatch {
    /** The last slot of the metalog that it holds. */
    long batch();

    /** Where its target files stand. */
    Progress applied();

    /** From there through its batch, without a gap. */
    Iterable<Span> spans();

    boolean has(int tableId);

    TableParts parts(int tableId);
}

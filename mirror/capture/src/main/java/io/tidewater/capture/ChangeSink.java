package io.tidewater.capture;

import io.tidewater.base.Position;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Predecessor;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import java.util.function.Supplier;

/**
 * Takes a source's log, on one thread. The changes of open transactions may interleave; commits come in commit order.
 * A transaction's changes all come before its commit, in their own order, also after a resume.
 */
public interface ChangeSink {
    /**
     * One changed row, encoded by {@link io.tidewater.table.row.RowWriter} under {@code table}. A delete has nulls
     * outside the key. The array is valid only during the call.
     */
    void row(long transaction, TableSchema table, Operation operation, byte[] row, int offset, int length);

    void truncate(long transaction, TableSchema table);

    /** A table was created or altered. */
    void defineTable(long transaction, TableSchema table);

    void dropTable(long transaction, int tableId);

    /** A table that this transaction has defined goes on with the feed of one that it dropped before. */
    void succeedTable(long transaction, int tableId, int predecessorId, Predecessor predecessor);

    /** From the commit that sets this to the one that clears it, the table is incomplete and reads of it fail. */
    void setCopying(long transaction, int tableId, boolean copying);

    void describeDatabase(long transaction, AttributeChange change);

    /**
     * The next commit has the time at which another database made it, which says nothing of when the source did.
     *
     * @param sourceNowMicros the present by the source's clock
     */
    void noteReplicatedCommit(long sourceNowMicros);

    /** The source has started at this time, and may have lost commits that came after the last published one. */
    void noteRestart(long startMicros);

    /** Positions must rise. A commit without changes only moves the position. The cursor is asked for during the call. */
    void commit(long transaction, Position position, long commitTimeMicros, Supplier<SourceCursor> cursor);

    /** Returns once every commit so far is in the metalog, and the chunks of open transactions are stored. */
    void drain();

    void abort(long transaction);

    /** Names the present point among the transaction's rows and truncations. Each such point costs an object in the store. */
    long savepoint(long transaction);

    /** Undoes the rows and truncations since a {@link #savepoint}. */
    void rollBack(long transaction, long savepoint);

    /** Ends one transaction by making its changes part of another. So far they must have changed the rows of different tables. */
    void merge(long from, long into);
}

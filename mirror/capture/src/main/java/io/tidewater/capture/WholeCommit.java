package io.tidewater.capture;

import io.tidewater.table.metalog.Commit;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.SourceCursor;
import java.util.List;

/**
 * A transaction that has committed.
 *
 * @param commit with its source's own position
 * @param clockNotes what its source's {@link CommitClock} has it record
 * @param followsRestart whether its source may have lost commits just before it
 */
record WholeCommit(
        OpenTransaction changes,
        Commit commit,
        List<AttributeChange> clockNotes,
        boolean followsRestart,
        long freshAsOfMicros,
        SourceCursor cursor) {}

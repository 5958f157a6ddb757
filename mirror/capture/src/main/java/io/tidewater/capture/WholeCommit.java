package io.tidewater.capture;

import io.tidewater.table.metalog.Commit;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.SourceCursor;
import java.util.List;
import java.util.OptionalLong;

/**
 * A transaction that has committed.
 *
 * @param commit with its source's own position
 * @param clockNotes what its source's {@link CommitClock} has it record
 * @param restartMicros when its source started, if that may have lost commits just before it
 */
record WholeCommit(
        OpenTransaction changes,
        Commit commit,
        List<AttributeChange> clockNotes,
        OptionalLong restartMicros,
        long freshAsOfMicros,
        SourceCursor cursor) {}

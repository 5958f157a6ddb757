package io.tidewater.source.commitlog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidewater.source.schema.CatalogChange;
import io.tidewater.source.storage.KeyRange;
import java.util.List;

/** What a run of changes in the log is. This much is enough to follow the log without reading the changes. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(LogRecord.Commit.class),
    @JsonSubTypes.Type(LogRecord.Chunk.class),
    @JsonSubTypes.Type(LogRecord.Abort.class)
})
public sealed interface LogRecord {
    /** The id of every transaction that is logged in one piece. */
    long UNCHUNKED = 0;

    long transaction();

    /**
     * A transaction's last changes, or all of them.
     *
     * @param digest a checksum of all its changes
     * @param leastPosition zero, unless it skips positions after a restore
     */
    record Commit(
            long transaction,
            int digest,
            CatalogChange catalogChange,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long leastPosition)
            implements LogRecord {
        public Commit(long transaction, int digest, CatalogChange catalogChange) {
            this(transaction, digest, catalogChange, 0);
        }

        public long positionAfter(long previous) {
            return Math.max(previous + 1, leastPosition);
        }
    }

    /**
     * Changes of a transaction that stays open.
     *
     * @param written covers the keys in this chunk and the transaction's earlier ones
     * @param deleted covers those of them that were deleted
     */
    record Chunk(long transaction, List<KeyRange> written, List<KeyRange> deleted) implements LogRecord {}

    /** Rolls back a transaction that has chunks. */
    record Abort(long transaction) implements LogRecord {}
}

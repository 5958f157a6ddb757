package io.tidewater.scan.snapshot;

import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.share.ScanSizes;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.TableParts;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.state.TableState;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** All tables at one position. It never changes, any thread may use it, and it needs no closing. */
public interface Snapshot {
    Position position();

    /** The source's time of the commit at {@link #position}, or nothing before the first commit. */
    Optional<Instant> commitTime();

    default Stamp stamp() {
        return new Stamp(position().value(), position().value(), 0);
    }

    /** The tables, by rising id. Later snapshots return the same list object until a schema changes or the logs are loaded anew. */
    List<TableSchema> tables();

    /** What holds for the whole source database at this position. */
    Attributes database();

    /** How far each source has come. Empty while the mirror's positions are those of its one source. */
    default List<SourceMark> sources() {
        return List.of();
    }

    /** A source's own position. Within a batch it may be that at the batch's start. */
    default long positionIn(int source) {
        return new Watermark(position(), 0, 0, sources()).positionIn(source);
    }

    /** The own position of the first source that it shows. */
    default long sourcePosition() {
        return sources().isEmpty() ? position().value() : sources().getFirst().position();
    }

    /** Throws if the read may not use this table, since its source is older than the session allows. */
    default void requireFresh(int tableId) {}

    /** Throws if the request reaches further into the past than its table's history. */
    default void requireReadable(ScanRequest request) {}

    /** The first ids of the tables that have a history, as of the last round of apply. */
    default Set<Integer> historyIds() {
        return Set.of();
    }

    /** The first position that a table's history shows, or 0 without one. */
    default long historyStart(TableSchema table) {
        return 0;
    }

    /** The columns that a table did not have yet where its history begins. */
    default List<Column> addedDuringHistory(TableSchema table) {
        return List.of();
    }

    /** The snapshot whose histories this one is read from, if it is. Nothing that follows changes can answer for it. */
    default Optional<Snapshot> rebuiltFrom() {
        return Optional.empty();
    }

    TableSummary summary(int tableId);

    /** The table as the version that this snapshot starts from has it, with its indexes. */
    default Optional<TableState> target(int tableId) {
        return Optional.empty();
    }

    /** Equal for two snapshots of one database only if the table has the same columns and rows in both. */
    default Object contents(int tableId) {
        return position().value();
    }

    /**
     * Equal for two snapshots only if they come from one loading of the logs, and the table has the same key and attributes in both,
     * defines those columns alike, and is being copied in both or neither. The table need not exist.
     */
    default Object definition(int tableId, Set<Integer> columnIds) {
        return tables();
    }

    /** Whether a read of a table's feed can fail for where it begins. */
    default boolean feedHasBreaks(int tableId) {
        return false;
    }

    /** The split that yields the rows which pass a request's filter. Planning it reads nothing but a feed's pages. */
    Split plan(ScanRequest request);

    /**
     * Opens the scans of one statement, in the order of the requests. It reads the small sides of joins and finds the
     * bounds of top-N scans, so it may take as long as a scan.
     *
     * @throws ReadException here or from a cursor, if the snapshot has expired or a file cannot be read
     */
    List<Scan> scan(List<ScanRequest> requests, Cancellation cancellation);

    /** The same snapshot, whose {@link #scan} and {@link #contents} also know some tables that no log holds. See {@link TableParts#of}. */
    default Snapshot beside(List<TableParts> others) {
        throw new UnsupportedOperationException("This snapshot reads no files");
    }

    /** For requests that read no feed. It may fetch the directories of indexes. Empty if it has no statistics. */
    default Optional<ScanSizes> sizes(List<ScanRequest> requests, Cancellation cancellation) {
        return Optional.empty();
    }

    /**
     * A table's size, from its metadata alone.
     *
     * @param targetRows the rows of the target table
     * @param feedAfter the feed holds every change later than this position
     */
    record TableSummary(long targetFiles, long targetRows, long targetBytes, long pendingRows, Position feedAfter) {}
}

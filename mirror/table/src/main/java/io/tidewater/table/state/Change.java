package io.tidewater.table.state;

import io.tidewater.table.history.HistoryEdit;
import io.tidewater.table.vector.Mask;
import java.util.List;

/** One edit of the state. An entry's changes take effect in their order, and are seen together. */
public sealed interface Change {
    /** The next batches were compacted. */
    record Compacted(Span span) implements Change {}

    /** This span takes the place of the pending ones that cover the same batches. */
    record Recompacted(Span span) implements Change {}

    /**
     * The pending spans up to this batch are applied: their schema changes take effect and their steps join the feeds.
     * What that does to the target files follows in the same entry.
     */
    record Applied(long batch) implements Change {}

    record FileAdded(int tableId, TargetFile file) implements Change {}

    record FileRemoved(int tableId, long fileId) implements Change {}

    /** None of these rows was deleted before. */
    record RowsDeleted(int tableId, long fileId, Mask rows) implements Change {}

    /** This vector holds all of the file's deletes. */
    record DeletesStored(int tableId, long fileId, Deletes.Stored vector) implements Change {}

    /** These items take the place of at least as many, numbered {@code first} to {@code last}. */
    record FeedMerged(int tableId, long first, long last, List<Feed.Item> items) implements Change {}

    /** The feed's oldest items move into this page. */
    record FeedPaged(int tableId, FeedPage page) implements Change {}

    /** So many of its oldest pages leave the feed. */
    record FeedPagesExpired(int tableId, int pages) implements Change {}

    /** The items up to the one numbered {@code last} leave a feed that has no pages. */
    record FeedExpired(int tableId, long last) implements Change {}

    record KeyRunAdded(int tableId, KeyRun run) implements Change {}

    record KeyRunRemoved(int tableId, long runId) implements Change {}

    /** A new index, or one that exists with the same columns. */
    record IndexDefined(int tableId, IndexDefinition definition) implements Change {}

    record IndexDropped(int tableId, long indexId) implements Change {}

    /** No other run of the index covers any of its files. */
    record IndexRunAdded(int tableId, long indexId, IndexRun run) implements Change {}

    record IndexRunRemoved(int tableId, long indexId, long runId) implements Change {}

    record StraysEdited(int tableId, long indexId, Strays.Edit edit) implements Change {}

    record HistoryEdited(HistoryEdit edit) implements Change {}

    record Controlled(Control control) implements Change {}

    /** Condemns objects that the state does not use. Those that it stops using are condemned without a word. */
    record Condemn(List<String> objects) implements Change {}

    /** All that was condemned up to this version is gone. */
    record Deleted(long version) implements Change {}
}

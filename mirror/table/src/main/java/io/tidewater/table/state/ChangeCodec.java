package io.tidewater.table.state;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.history.HistoryEdit;
import io.tidewater.table.vector.Mask;
import java.util.List;

/** The stored form of a change, which {@code docs/internals/format.md} describes. */
final class ChangeCodec {
    /** The order of the constants is part of the format. */
    private enum Tag {
        COMPACTED,
        RECOMPACTED,
        APPLIED,
        FILE_ADDED,
        FILE_REMOVED,
        ROWS_DELETED,
        DELETES_STORED,
        FEED_MERGED,
        FEED_EXPIRED,
        CONTROLLED,
        CONDEMN,
        DELETED,
        KEY_RUN_ADDED,
        KEY_RUN_REMOVED,
        INDEX_DEFINED,
        INDEX_DROPPED,
        INDEX_RUN_ADDED,
        INDEX_RUN_REMOVED,
        FEED_PAGED,
        FEED_PAGES_EXPIRED,
        STRAYS_EDITED,
        HISTORY_EDITED
    }

    private ChangeCodec() {}

    static void write(ByteOutput out, Change change) {
        switch (change) {
            case Change.Compacted(Span span) -> span.writeTo(start(out, Tag.COMPACTED));
            case Change.Recompacted(Span span) -> span.writeTo(start(out, Tag.RECOMPACTED));
            case Change.Applied(long batch) -> start(out, Tag.APPLIED, batch);
            case Change.FileAdded(int table, TargetFile file) -> file.writeTo(start(out, Tag.FILE_ADDED, table));
            case Change.FileRemoved(int table, long file) -> start(out, Tag.FILE_REMOVED, table, file);
            case Change.RowsDeleted(int table, long file, Mask rows) ->
                rows.writeTo(start(out, Tag.ROWS_DELETED, table, file));
            case Change.DeletesStored(int table, long file, Deletes.Stored vector) ->
                vector.writeTo(start(out, Tag.DELETES_STORED, table, file));
            case Change.FeedMerged(int table, long first, long last, List<Feed.Item> items) ->
                start(out, Tag.FEED_MERGED, table, first, last).writeList(items, item -> item.writeTo(out));
            case Change.FeedExpired(int table, long last) -> start(out, Tag.FEED_EXPIRED, table, last);
            case Change.FeedPaged(int table, FeedPage page) -> page.writeTo(start(out, Tag.FEED_PAGED, table));
            case Change.FeedPagesExpired(int table, int pages) -> start(out, Tag.FEED_PAGES_EXPIRED, table, pages);
            case Change.KeyRunAdded(int table, KeyRun run) -> run.writeTo(start(out, Tag.KEY_RUN_ADDED, table));
            case Change.KeyRunRemoved(int table, long run) -> start(out, Tag.KEY_RUN_REMOVED, table, run);
            case Change.IndexDefined(int table, IndexDefinition index) ->
                index.writeTo(start(out, Tag.INDEX_DEFINED, table));
            case Change.IndexDropped(int table, long index) -> start(out, Tag.INDEX_DROPPED, table, index);
            case Change.IndexRunAdded(int table, long index, IndexRun run) ->
                run.writeTo(start(out, Tag.INDEX_RUN_ADDED, table, index));
            case Change.IndexRunRemoved(int table, long index, long run) ->
                start(out, Tag.INDEX_RUN_REMOVED, table, index, run);
            case Change.StraysEdited(int table, long index, Strays.Edit edit) ->
                Strays.write(start(out, Tag.STRAYS_EDITED, table, index), edit);
            case Change.HistoryEdited(HistoryEdit edit) -> edit.writeTo(start(out, Tag.HISTORY_EDITED));
            case Change.Controlled(Control control) ->
                start(out, Tag.CONTROLLED, control.request()).writeBoolean(control.paused());
            case Change.Condemn(List<String> objects) -> start(out, Tag.CONDEMN).writeList(objects, out::writeString);
            case Change.Deleted(long version) -> start(out, Tag.DELETED, version);
        }
    }

    static Change read(ByteInput in) {
        return switch (in.readChoice(Tag.values())) {
            case COMPACTED -> new Change.Compacted(Span.readFrom(in));
            case RECOMPACTED -> new Change.Recompacted(Span.readFrom(in));
            case APPLIED -> new Change.Applied(in.readVarLong());
            case FILE_ADDED -> new Change.FileAdded(in.readVarInt(), TargetFile.readFrom(in));
            case FILE_REMOVED -> new Change.FileRemoved(in.readVarInt(), in.readVarLong());
            case ROWS_DELETED -> new Change.RowsDeleted(in.readVarInt(), in.readVarLong(), Mask.readFrom(in));
            case DELETES_STORED ->
                new Change.DeletesStored(in.readVarInt(), in.readVarLong(), Deletes.Stored.readFrom(in));
            case FEED_MERGED ->
                new Change.FeedMerged(
                        in.readVarInt(), in.readVarLong(), in.readVarLong(), in.readList(() -> Feed.Item.readFrom(in)));
            case FEED_EXPIRED -> new Change.FeedExpired(in.readVarInt(), in.readVarLong());
            case FEED_PAGED -> new Change.FeedPaged(in.readVarInt(), FeedPage.readFrom(in));
            case FEED_PAGES_EXPIRED -> new Change.FeedPagesExpired(in.readVarInt(), in.readVarInt());
            case KEY_RUN_ADDED -> new Change.KeyRunAdded(in.readVarInt(), KeyRun.readFrom(in));
            case KEY_RUN_REMOVED -> new Change.KeyRunRemoved(in.readVarInt(), in.readVarLong());
            case INDEX_DEFINED -> new Change.IndexDefined(in.readVarInt(), IndexDefinition.readFrom(in));
            case INDEX_DROPPED -> new Change.IndexDropped(in.readVarInt(), in.readVarLong());
            case INDEX_RUN_ADDED -> new Change.IndexRunAdded(in.readVarInt(), in.readVarLong(), IndexRun.readFrom(in));
            case INDEX_RUN_REMOVED -> new Change.IndexRunRemoved(in.readVarInt(), in.readVarLong(), in.readVarLong());
            case STRAYS_EDITED -> new Change.StraysEdited(in.readVarInt(), in.readVarLong(), Strays.readEdit(in));
            case HISTORY_EDITED -> new Change.HistoryEdited(HistoryEdit.readFrom(in));
            case CONTROLLED -> new Change.Controlled(new Control(in.readVarLong(), in.readBoolean()));
            case CONDEMN -> new Change.Condemn(in.readList(in::readString));
            case DELETED -> new Change.Deleted(in.readVarLong());
        };
    }

    private static ByteOutput start(ByteOutput out, Tag tag, long... numbers) {
        out.write(tag.ordinal());
        for (long number : numbers) {
            out.writeVarLong(number);
        }
        return out;
    }
}

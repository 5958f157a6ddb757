package io.tidewater.capture;

import io.tidewater.base.Position;
import io.tidewater.table.shard.StoredShards;
import io.tidewater.table.source.SourceScope;
import java.util.List;

/** The further sources that a capture node's settings name. */
public interface SourceList {
    SourceList NONE = new SourceList() {};

    default List<String> wanted() {
        return List.of();
    }

    /** Those whose tables are to leave the mirror. One that is on neither list keeps its tables, and stands still. */
    default List<String> unwanted() {
        return List.of();
    }

    /** The names of the shards, beginning with the first source's. The others are also {@link #wanted}. */
    default List<String> shards() {
        return List.of();
    }

    /** Called only if the mirror has shards. */
    default StoredShards storedShards() {
        throw new IllegalStateException("The settings name no shards");
    }

    /** Called once for each that is wanted. It must not wait for the database. */
    default ChangeSource open(SourceScope source) {
        throw new IllegalArgumentException("The settings lack " + source);
    }

    /** The ids of all tables at a position that has been published. */
    default List<Integer> tablesAt(Position position) {
        return List.of();
    }

    /** The metalog no longer has this source. */
    default void forget(SourceScope source) {}

    /** Whether another capture node may be leading. */
    default boolean hasRivals() {
        return true;
    }
}

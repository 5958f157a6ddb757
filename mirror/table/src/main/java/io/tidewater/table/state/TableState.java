package io.tidewater.table.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.tidewater.base.Position;
import io.tidewater.table.schema.TableSchema;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * One target table. Whatever a version leaves alone is the same instance as in the version before.
 *
 * @param copying whether it holds only some of its rows so far, so that reads of it must fail
 * @param files by id
 * @param liveRows how many rows the table has
 */
public record TableState(
        TableSchema schema,
        boolean copying,
        TreePMap<Long, TargetFile> files,
        long liveRows,
        Feed feed,
        TreePMap<Long, KeyRun> keyRuns,
        TreePMap<Long, TableIndex> indexes) {
    static TableState created(TableSchema schema, Position position) {
        return new TableState(
                schema, false, TreePMap.empty(), 0, Feed.startingAt(position), TreePMap.empty(), TreePMap.empty());
    }

    public int id() {
        return schema.id();
    }

    public TargetFile file(long id) {
        return requireNonNull(files.get(id), () -> "Table %s has no file %d".formatted(schema.name(), id));
    }

    TableState with(TableSchema newSchema, boolean nowCopying) {
        return new TableState(newSchema, nowCopying, files, liveRows, feed, keyRuns, indexes);
    }

    public TableIndex index(long id) {
        return requireNonNull(indexes.get(id), () -> "Table %s has no index %d".formatted(schema.name(), id));
    }

    TableState with(TableIndex index) {
        return withIndexes(indexes.plus(index.id(), index));
    }

    TableState withIndexes(TreePMap<Long, TableIndex> newIndexes) {
        return new TableState(schema, copying, files, liveRows, feed, keyRuns, newIndexes);
    }

    TableState with(Feed newFeed) {
        return new TableState(schema, copying, files, liveRows, newFeed, keyRuns, indexes);
    }

    TableState with(TreePMap<Long, KeyRun> newRuns) {
        return new TableState(schema, copying, files, liveRows, feed, newRuns, indexes);
    }

    /** Adds the file, or replaces the one with its id. */
    TableState with(TargetFile file) {
        TargetFile old = files.get(file.id());
        return new TableState(
                schema,
                copying,
                files.plus(file.id(), file),
                liveRows + file.liveRows() - (old == null ? 0 : old.liveRows()),
                feed,
                keyRuns,
                indexes);
    }

    TableState without(TargetFile file) {
        return new TableState(
                schema, copying, files.minus(file.id()), liveRows - file.liveRows(), feed, keyRuns, indexes);
    }

    /** Each object once for each use, but not for that by a page of the feed. */
    public Stream<String> objects() {
        return Streams.concat(
                files.values().stream().flatMap(TargetFile::objects),
                feed.objects(),
                keyRuns.values().stream().flatMap(KeyRun::objects),
                indexes.values().stream().flatMap(TableIndex::objects));
    }
}

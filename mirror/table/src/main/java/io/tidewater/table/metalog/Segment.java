package io.tidewater.table.metalog;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Position;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file of changes to one table, with the {@link ChangeColumns}, sorted by key, position and sequence. A delete
 * is NULL outside its key.
 *
 * @param deadRows how many of its rows it hides itself: deletes, and all but the last row of each key
 * @param commit present for a chunk of a large transaction, which was written before its commit was known and so lacks
 *     the position and commit time; read such a file through {@link #resolve}
 */
public record Segment(Kind kind, DataFile file, int deadRows, Optional<Commit> commit) implements Step {
    public enum Kind {
        /** Keys whose only change here is one insert. No earlier row with such a key is visible, so it hides nothing. */
        INSERTS,
        /** Hides the rows with its keys in all earlier segments and target files. */
        REWRITES
    }

    /** The column to ask the file for: for a chunk, the position and commit time get their values as defaults. */
    public Column resolve(Column column) {
        if (commit.isPresent() && column.id() == ChangeColumns.POSITION.id()) {
            return withDefault(column, commit.get().position().value());
        }
        if (commit.isPresent() && column.id() == ChangeColumns.COMMIT_TIME.id()) {
            return withDefault(column, commit.get().timeMicros());
        }
        return column;
    }

    public List<Column> resolve(List<Column> columns) {
        return commit.isEmpty() ? columns : columns.stream().map(this::resolve).toList();
    }

    public ColumnStats stats(Column column) {
        return file.stats(resolve(column));
    }

    @Override
    public Position firstPosition() {
        return position(stats(ChangeColumns.POSITION).min());
    }

    @Override
    public Position lastPosition() {
        return position(stats(ChangeColumns.POSITION).max());
    }

    @Override
    public Commit lastCommit() {
        return new Commit(
                lastPosition(),
                ((Value.OfLong) requireNonNull(stats(ChangeColumns.COMMIT_TIME).max())).number());
    }

    private Position position(@Nullable Value bound) {
        if (bound instanceof Value.OfLong(long position)) {
            return new Position(position);
        }
        throw new IllegalStateException("A segment in %s has no positions".formatted(file.object()));
    }

    private static Column withDefault(Column column, long value) {
        return new Column(column.id(), column.name(), column.type(), false, Optional.of(new Value.OfLong(value)));
    }
}

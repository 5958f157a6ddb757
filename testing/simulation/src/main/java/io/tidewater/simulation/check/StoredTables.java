package io.tidewater.simulation.check;

import com.google.common.collect.Lists;
import io.tidewater.objects.ObjectStore;
import io.tidewater.simulation.model.Row;
import io.tidewater.simulation.model.Source;
import io.tidewater.simulation.model.Table;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares a version's files, read straight from the store, with the model. It shares only the file reader with the product. */
public final class StoredTables {
    private final ObjectStore store;
    private final Source source;
    private final Map<DataFile, Decoded> decoded = new HashMap<>();

    private record Decoded(List<Column> columns, List<List<Optional<Value>>> rows) {}

    public StoredTables(ObjectStore store, Source source) {
        this.store = store;
        this.source = source;
    }

    /** Looks at the tables that differ between the two states, or that the model has changed between them. */
    public void check(MirrorState before, MirrorState state) {
        long position = state.applied().position().value();
        Promise.PREFIX.require(source.at(position).isPresent(), "no commit has the applied position %d", position);
        Map<Integer, Table> expected = source.at(position).orElseThrow();
        Promise.PREFIX.require(
                List.copyOf(expected.keySet()).equals(List.copyOf(state.tables().keySet())),
                "version %d has the tables %s",
                state.version().value(),
                state.tables().keySet());
        Map<Integer, Table> earlier =
                source.at(before.applied().position().value()).orElseThrow();
        expected.forEach((id, model) -> {
            TableState table = state.table(id);
            if (!isSame(model, earlier.get(id))
                    || !isSame(table, before.tables().get(id))) {
                String what = "%s in version %d at position %d"
                        .formatted(model.schema().name(), state.version().value(), position);
                Promise.PREFIX.require(
                        table.schema().equals(model.schema()), "%s has the schema %s", what, table.schema());
                Promise.requireSameRows(rows(table), model.values(), what);
                checkFeed(table, model, "the feed of " + what);
            }
        });
    }

    @SuppressWarnings("ReferenceEquality") // Both kinds of state share what has not changed.
    private static boolean isSame(Object now, @Nullable Object before) {
        return now == before;
    }

    private List<List<Optional<Value>>> rows(TableState table) {
        List<List<Optional<Value>>> rows = new ArrayList<>();
        for (TargetFile file : table.files().values()) {
            List<List<Optional<Value>>> all = read(file.file(), table.schema().columns());
            Arrays.stream(liveRows(file)).forEach(row -> rows.add(all.get(row)));
        }
        Promise.PREFIX.require(
                rows.size() == table.liveRows(),
                "%s counts %d rows and has %d",
                table.schema().name(),
                table.liveRows(),
                rows.size());
        return rows;
    }

    int[] liveRows(TargetFile file) {
        Mask stored = file.deletes()
                .stored()
                .map(vector -> vector.decode(read(vector.extent())))
                .orElse(Mask.NONE);
        return stored.union(file.deletes().recent()).visibleRows(0, file.file().rows());
    }

    /** By position and sequence. Reads check the values. */
    private void checkFeed(TableState table, Table model, String what) {
        long oldest = table.feed().oldestPosition().value();
        List<List<Long>> changes = new ArrayList<>();
        table.feed().steps(this::read).forEach(step -> {
            switch (step) {
                case Truncation(Commit commit, long sequence) ->
                    changes.add(List.of(commit.position().value(), sequence));
                case Segment segment ->
                    read(segment.file(), ChangeColumns.of(table.schema())).forEach(row -> {
                        int first = table.schema().columns().size();
                        changes.add(List.of(number(row.get(first)), number(row.get(first + 1))));
                    });
            }
        });
        changes.removeIf(change -> change.getFirst() < oldest);
        Promise.requireSameRows(
                changes,
                model.feed().stream()
                        .filter(event -> event.position() >= oldest)
                        .map(event -> List.of(event.position(), event.sequence()))
                        .toList(),
                what);
    }

    static long number(Optional<Value> value) {
        return ((Value.OfLong) value.orElseThrow()).number();
    }

    List<List<Optional<Value>>> read(DataFile file, List<Column> columns) {
        return read(
                file,
                columns,
                () -> ParquetReader.open(file, bytesOf(file).fetched(0, file.length()))
                        .readAll(columns));
    }

    ByteSource bytesOf(DataFile file) {
        return (offset, length) -> read(new Extent(file.object(), file.offset() + offset, length));
    }

    List<List<Optional<Value>>> read(DataFile file, List<Column> columns, Supplier<RowBlock> reader) {
        Decoded known = decoded.get(file);
        if (known == null
                || known.columns().size() < columns.size()
                || !known.columns().subList(0, columns.size()).equals(columns)) {
            RowBlock block = reader.get();
            known = new Decoded(
                    columns,
                    Row.allOf(block.columns(), IntStream.range(0, block.size()).toArray()));
            decoded.put(file, known);
        }
        return Lists.transform(known.rows(), row -> row.subList(0, columns.size()));
    }

    byte[] read(Extent extent) {
        return store.get(extent.object(), extent.offset(), extent.length()).orElseThrow();
    }
}

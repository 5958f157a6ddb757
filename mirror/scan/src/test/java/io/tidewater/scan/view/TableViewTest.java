package io.tidewater.scan.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.TableAt;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableViewTest {
    private static final int ROWS = 8000;
    private static final TableSchema PAGES = new TableSchema(
            1,
            1,
            "public",
            "pages",
            List.of(new Column(1, "url", ColumnType.of(ColumnType.Kind.TEXT), false)),
            List.of(1));

    private final MemoryStore store = new MemoryStore();

    /** What a stretch holds is out of the cache's reach, and a backlog of long keys would fill the heap. */
    @ParameterizedTest
    @CsvSource({"30, true", "1000, false"})
    void aStretchHoldsTheKeysOfABacklogOnlyIfTheyAreShort(int length, boolean held) {
        Part target = new Part.Target(file("target", length, 0, 1), Deletes.NONE, 0);
        List<Part.Pending> backlog = IntStream.range(0, 4)
                .mapToObj(step -> new Part.Pending(
                        new Segment(
                                Segment.Kind.REWRITES, file("step-" + step, length, 2 * step, 8), 0, Optional.empty()),
                        step,
                        2,
                        2,
                        Part.Pending.UNCUT))
                .toList();
        Environment environment = new SeededEnvironment(1);
        TableView view = new TableCaches(
                        new Storage(store, environment, 1 << 20, 1 << 20, null),
                        new DeleteVectors(environment, store, 1 << 20))
                .view(new TableAt(PAGES, false, 2, true, 1, backlog));

        Group group = view.stretch(view.passingGroups(target, false), PAGES.columns(), true, false)
                .getFirst();

        assertThat(group.rewrites() != null).isEqualTo(held);
        assertThat(Optional.ofNullable(view.hidden(group)).map(BitSet::valueOf).orElseThrow().stream())
                .containsExactlyElementsOf(
                        IntStream.range(0, ROWS / 2).mapToObj(i -> 2 * i).toList());
    }

    private DataFile file(String name, int length, int first, int step) {
        EncodedFile file = new ParquetWriter(PAGES.columns(), PAGES.keyColumnIds())
                .append(RowBlock.of(BytesVector.of(IntStream.iterate(first, row -> row < ROWS, row -> row + step)
                        .mapToObj(row -> (ROWS * 10 + row) + "x".repeat(length))
                        .toArray(String[]::new))))
                .finish();
        store.create(name, file.bytes());
        return file.storedAs(name);
    }
}

package io.tidewater.scan.view;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.VectorBuilder;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The masks of cached row groups, against a set of the rewritten keys. */
class KeySearchTest {
    private static final int ROWS = 40_000;

    private final MemoryStore store = new MemoryStore();

    @ParameterizedTest
    @CsvSource({"BIGINT, 1", "BIGINT, 150", "UUID, 1", "UUID, 20", "TEXT, 1", "TEXT, 150"})
    void rewrittenRowsAreHiddenWithoutKeepingTheirGroupsKeys(ColumnType.Kind kind, int lines) {
        List<Column> columns = List.of(
                new Column(1, "parent", ColumnType.of(kind), false),
                new Column(2, "line", ColumnType.of(ColumnType.Kind.INTEGER), false));
        var table = new TableSchema(1, 1, "public", "lines", columns, List.of(1, 2));
        var random = new Random(lines);
        // It has every second number, so half of the rewrites meet no row.
        Part target = new Part.Target(
                file(
                        "target",
                        table,
                        lines,
                        IntStream.range(0, ROWS).map(row -> 2 * row).toArray()),
                Deletes.NONE,
                0);
        Environment environment = new SeededEnvironment(1);
        var caches = new TableCaches(
                new Storage(store, environment, 1 << 26, 1 << 26, null),
                new DeleteVectors(environment, store, 1 << 20));
        List<Part.Pending> backlog = new ArrayList<>();
        var expected = new BitSet();

        for (int step = 0; step < 8; step++) {
            int[] numbers = IntStream.concat(
                            random.ints(1 << (step + step / 2), 0, 2 * ROWS + 100),
                            random.ints(2, 0, ROWS / 64).map(stretch -> 2 * (64 * stretch + random.nextInt(2) * 63)))
                    .sorted()
                    .distinct()
                    .toArray();
            IntStream.of(numbers).filter(n -> n % 2 == 0 && n < 2 * ROWS).forEach(n -> expected.set(n / 2));
            var segment = new Segment(
                    Segment.Kind.REWRITES, file("step-" + step, table, lines, numbers), 0, Optional.empty());
            backlog.add(new Part.Pending(segment, step, step + 2, step + 2, Part.Pending.UNCUT));
            TableView view = caches.view(new TableAt(table, false, step + 2, true, 1, List.copyOf(backlog)));

            int first = 0;
            for (Group group : view.groups(target)) {
                assertThat(Optional.ofNullable(view.hidden(group))
                                .map(BitSet::valueOf)
                                .orElseGet(BitSet::new))
                        .isEqualTo(expected.get(first, first + group.rows()));
                assertThat(group.cached().keysIfDecoded()).isNull();
                first += group.rows();
            }
        }
        assertThat(caches.storage().pieces().offHeapBytes()).isPositive();
    }

    private DataFile file(String name, TableSchema table, int lines, int[] numbers) {
        ColumnType type = table.columns().getFirst().type();
        VectorBuilder parents = VectorBuilder.of(type, numbers.length);
        for (int number : numbers) {
            long parent = number / lines;
            parents.addValue(
                    switch (type.kind()) {
                        case UUID ->
                            new Value.OfBytes(ByteBuffer.allocate(16)
                                    .putLong(parent << 47)
                                    .putLong(-parent)
                                    .array());
                        case TEXT ->
                            new Value.OfBytes(("%06d" + "+".repeat((int) parent % 3))
                                    .formatted(parent)
                                    .getBytes(UTF_8));
                        default -> new Value.OfLong(parent - 100);
                    });
        }
        EncodedFile file = new ParquetWriter(table.columns(), table.keyColumnIds())
                .append(RowBlock.of(
                        parents.build(),
                        LongVector.of(
                                IntStream.of(numbers).mapToLong(n -> n % lines).toArray())))
                .finish();
        store.create(name, file.bytes());
        return file.storedAs(name);
    }
}

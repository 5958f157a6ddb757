package io.tidewater.scan.view;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tidewater.base.Environment;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.TableAt;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.VectorBuilder;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows that a view hides, against a map of each key's last change. */
class TableViewTest {
    private static final int ROWS = 40_000;
    private static final int URLS = 8000;
    private static final int BATCHES = 90;

    private record Written(Part part, int[] numbers, int[] operations) {}

    private final MemoryStore store = new MemoryStore();
    private final Environment environment = new SeededEnvironment(1);

    /** Views come at any batch, and some at an earlier one, so that masks go both ways and the sieve falls behind. */
    @ParameterizedTest
    @CsvSource({
        "BIGINT, 1, 26",
        "BIGINT, 150, 26",
        "BIGINT, 20, 20",
        "UUID, 1, 26",
        "UUID, 20, 26",
        "TEXT, 1, 26",
        "TEXT, 150, 21"
    })
    void onlyTheLastChangeOfEachKeyIsVisible(ColumnType.Kind kind, int lines, int cacheBits) {
        TableSchema table = table(kind);
        var random = new Random(lines + cacheBits);
        // It has every second number, so half of the rewrites meet no row.
        int[] even = IntStream.range(0, ROWS).map(row -> 2 * row).toArray();
        var target = new Written(
                new Part.Target(file("target", table, lines, even, new int[ROWS]), Deletes.NONE, 0),
                even,
                new int[ROWS]);
        TableCaches caches = caches(1 << cacheBits);
        List<Written> backlog = new ArrayList<>();
        for (int batch = 2; batch < BATCHES; batch++) {
            for (int i = random.nextInt(3); i > 0; i--) {
                backlog.add(segment(table, lines, backlog.size(), batch, random));
            }
            if (random.nextInt(3) == 0 || batch / 12 % 4 == 3 || backlog.isEmpty()) {
                continue;
            }
            int asked = random.nextInt(4) == 0 ? Math.max(2, batch - random.nextInt(5)) : batch;
            List<Written> listed = backlog.stream()
                    .filter(each -> ((Part.Pending) each.part).through() <= asked)
                    .toList();
            // Inside a batch, nothing is remembered.
            TableView view = caches.view(
                    new TableAt(table, false, asked, random.nextInt(4) > 0, 1, Lists.transform(listed, each ->
                            (Part.Pending) each.part)));
            Map<Integer, Integer> lastSteps = new HashMap<>();
            for (int step = 0; step < listed.size(); step++) {
                for (int number : listed.get(step).numbers) {
                    lastSteps.put(number, step);
                }
            }
            for (int scans = random.nextInt(8) > 0 ? 1 : 30; scans > 0 && !listed.isEmpty(); scans--) {
                check(view, target, -1, lastSteps, random);
                int step = random.nextInt(listed.size());
                check(view, listed.get(step), step, lastSteps, random);
            }
            assertThat(view.groups(target.part))
                    .allMatch(group -> group.cached().keysIfDecoded() == null);
        }
        assertThat(caches.of(1).rewriteSieve().peek() != null).isEqualTo(cacheBits == 26);
        assertThat(caches.storage().pieces().offHeapBytes()).isPositive();
    }

    /** Long keys are sought one segment at a time, and short ones all together. */
    @ParameterizedTest
    @ValueSource(ints = {30, 1000})
    void aStretchThatPassesByTheCacheHidesRewrittenRows(int keyLength) {
        var table = new TableSchema(
                1,
                1,
                "public",
                "pages",
                List.of(new Column(1, "url", ColumnType.of(ColumnType.Kind.TEXT), false)),
                List.of(1));
        Part target = new Part.Target(urls("target", table, keyLength, 0, 1), Deletes.NONE, 0);
        List<Part.Pending> backlog = IntStream.range(0, 4)
                .mapToObj(step -> new Part.Pending(
                        new Segment(
                                Segment.Kind.REWRITES,
                                urls("step-" + step, table, keyLength, 2 * step, 8),
                                0,
                                Optional.empty()),
                        step,
                        2,
                        2,
                        Part.Pending.UNCUT))
                .toList();
        TableView view = caches(1 << 20).view(new TableAt(table, false, 2, true, 1, backlog));
        Group group = view.stretch(view.passingGroups(target, Predicate.All.TRUE, false), table.columns(), true, false)
                .getFirst();
        Selection selection = Selection.all(group.rows());

        view.removeHidden(group, selection);

        assertThat(selection.rows())
                .isEqualTo(IntStream.range(0, URLS / 2).map(i -> 2 * i + 1).toArray());
    }

    private DataFile urls(String name, TableSchema table, int length, int first, int step) {
        EncodedFile file = new ParquetWriter(table.columns(), table.keyColumnIds())
                .append(RowBlock.of(BytesVector.of(IntStream.iterate(first, row -> row < URLS, row -> row + step)
                        .mapToObj(row -> (URLS * 10 + row) + "x".repeat(length))
                        .toArray(String[]::new))))
                .finish();
        store.create(name, file.bytes());
        return file.storedAs(name);
    }

    private static void check(TableView view, Written file, int step, Map<Integer, Integer> lastSteps, Random random) {
        int first = 0;
        for (Group group : view.groups(file.part)) {
            int every = 1 << random.nextInt(12);
            int[] rows = IntStream.range(0, group.rows())
                    .filter(_ -> random.nextInt(every) == 0)
                    .toArray();
            Selection selection = Selection.of(rows, group.rows());
            view.removeHidden(group, selection);
            int start = first;
            assertThat(selection.rows())
                    .isEqualTo(IntStream.of(rows)
                            .filter(row -> isVisible(file, start + row, step, lastSteps))
                            .toArray());
            first += group.rows();
        }
    }

    private static boolean isVisible(Written file, int row, int step, Map<Integer, Integer> lastSteps) {
        return lastSteps.getOrDefault(file.numbers[row], -1) == step
                && file.operations[row] != Operation.DELETE.ordinal()
                && (row + 1 == file.numbers.length || file.numbers[row + 1] != file.numbers[row]);
    }

    private Written segment(TableSchema table, int lines, int step, int batch, Random random) {
        int[] numbers = IntStream.concat(
                        step == 7
                                ? random.ints(20_000, 0, 9000)
                                : random.ints(1 << random.nextInt(9), 0, 2 * ROWS + 100),
                        random.ints(2, 0, ROWS / 64).map(stretch -> 2 * (64 * stretch + random.nextInt(2) * 63)))
                .sorted()
                .toArray();
        int[] operations = IntStream.of(numbers)
                .map(_ -> (random.nextInt(20) == 0 ? Operation.DELETE : Operation.UPDATE).ordinal())
                .toArray();
        int dead = (int) IntStream.range(0, numbers.length)
                .filter(row ->
                        operations[row] == Operation.DELETE.ordinal() || (row > 0 && numbers[row] == numbers[row - 1]))
                .count();
        var segment = new Segment(
                Segment.Kind.REWRITES, file("step-" + step, table, lines, numbers, operations), dead, Optional.empty());
        return new Written(new Part.Pending(segment, step, batch, batch, Part.Pending.UNCUT), numbers, operations);
    }

    private static TableSchema table(ColumnType.Kind kind) {
        List<Column> columns = List.of(
                new Column(1, "parent", ColumnType.of(kind), false),
                new Column(2, "line", ColumnType.of(ColumnType.Kind.INTEGER), false));
        return new TableSchema(1, 1, "public", "lines", columns, List.of(1, 2));
    }

    private TableCaches caches(int bytes) {
        return new TableCaches(
                new Storage(store, environment, bytes, 1 << 26, null), new DeleteVectors(environment, store, 1 << 20));
    }

    private DataFile file(String name, TableSchema table, int lines, int[] numbers, int[] operations) {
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
        EncodedFile file = new ParquetWriter(
                        Stream.concat(table.columns().stream(), Stream.of(ChangeColumns.OPERATION))
                                .toList(),
                        table.keyColumnIds())
                .append(RowBlock.of(
                        parents.build(),
                        LongVector.of(
                                IntStream.of(numbers).mapToLong(n -> n % lines).toArray()),
                        ChangeColumns.operations(operations)))
                .finish();
        store.create(name, file.bytes());
        return file.storedAs(name);
    }
}

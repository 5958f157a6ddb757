package io.tidewater.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.work.Limits;
import io.tidewater.table.RowDigest;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index of long values must keep to its memory. So its pages are small once decoded, and it leaves out what cannot be. */
class LongIndexEntriesTest {
    private static final Limits LIMITS = new Limits(1, 1 << 20, 1_000_000, 4 << 20, 10_000, 8, 64 << 20, 100, 16, 512);
    private static final TableSchema DOCS = new TableSchema(
            1,
            1,
            "public",
            "docs",
            List.of(
                    new Column(1, "id", ColumnType.of(ColumnType.Kind.BIGINT), false),
                    new Column(2, "customer", ColumnType.of(ColumnType.Kind.BIGINT), true),
                    new Column(3, "body", ColumnType.of(ColumnType.Kind.TEXT), true)),
            List.of(1));

    private final TestMirror mirror = new TestMirror(LIMITS, Duration.ofMinutes(1), 3);
    private long nextId;

    @BeforeEach
    void define() {
        mirror.duties.remove(Duty.COMPACT_TABLES);
        mirror.batches.define(List.of(DOCS));
    }

    /** They are many times the sorter's memory, so that it spills more runs than it may read at once. */
    @Test
    void pagesAreSmallHoweverWellTheyCompress() {
        IntStream.range(0, 8).forEach(_ -> insert(90, 40_000));
        TableIndex index = build();

        List<RowBlock> pages = mirror.pages(index, IndexRun::parts, DOCS.columns());
        assertThat(pages.stream()
                        .mapToLong(page -> ((BytesVector) page.column(2)).valueBytes(0, page.size()))
                        .max()
                        .orElseThrow())
                .isLessThan(512 << 10);
        assertThat(pages.stream().map(RowDigest::of).reduce(RowDigest::plus))
                .isEqualTo(mirror.read(DOCS).stream().map(RowDigest::of).reduce(RowDigest::plus));
    }

    @Test
    void pagesAreSmallHoweverManyColumnsTheyHave() {
        List<Column> columns = IntStream.rangeClosed(1, 100)
                .mapToObj(id -> new Column(id, "c" + id, ColumnType.of(ColumnType.Kind.BIGINT), false))
                .toList();
        var wide = new TableSchema(2, 1, "public", "wide", columns, List.of(1));
        int rows = 5000;
        List<ColumnVector> values = new ArrayList<>(Collections.nCopies(columns.size(), LongVector.repeat(7, rows)));
        values.set(0, LongVector.of(LongStream.range(0, rows).toArray()));
        mirror.batches.define(List.of(wide));
        mirror.batches.publish(
                List.of(),
                List.of(mirror.batches.changes(
                        wide,
                        new RowBlock(values),
                        IntStream.range(0, rows)
                                .map(_ -> Operation.INSERT.ordinal())
                                .toArray())));
        IndexRequests.send(
                mirror.clock,
                mirror.objects,
                IndexRequest.create(2, 2, columns.stream().map(Column::id).toList()));
        mirror.round();

        assertThat(mirror.pages(mirror.state().table(2).indexes().firstEntry().getValue(), IndexRun::parts, columns))
                .isNotEmpty()
                .allMatch(page -> page.retainedBytes() <= 1 << 20);
    }

    @Test
    void onlyFilesWithValuesThatAreTooLongAreLeftToScans() {
        insert(100, 10);
        insert(1, 300_000);
        insert(100, 10);
        insert(1, 20_000_000);
        TableIndex index = build();

        assertThat(index.uncovered(mirror.state().table(1)))
                .extracting(TargetFile::liveRows)
                .containsExactly(1, 1);
        assertThat(mirror.worker.report().problems()).isEmpty();
    }

    @Test
    void aFileWhoseDefaultIsTooLongToSpellOutIsLeftToScans() {
        insert(5000, 1);
        var terms = new Column(
                4,
                "terms",
                ColumnType.of(ColumnType.Kind.TEXT),
                true,
                Optional.of(new Value.OfBytes("x".repeat(4000).getBytes(UTF_8))));
        mirror.batches.define(List.of(new TableSchema(
                1,
                2,
                "public",
                "docs",
                Stream.concat(DOCS.columns().stream(), Stream.of(terms)).toList(),
                List.of(1))));
        mirror.round();

        TableIndex index = ask(IndexRequest.create(1, 4, List.of()));

        assertThat(index.uncovered(mirror.state().table(1))).hasSize(1);
        assertThat(mirror.worker.report().problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void longValuesThatRepeatAreWeighedAsEachPageStoresThem(boolean queriesReadThem) {
        List<String> forms = IntStream.range(0, 5)
                .mapToObj(seed -> new BigInteger(16_000, new Random(seed)).toString(16))
                .toList();
        insert(5000, id -> forms.get((int) id % forms.size()));

        TableIndex index = ask(IndexRequest.want(1, 2, queriesReadThem ? List.of(3) : List.of()));

        assertThat(index.definition().heldColumnIds()).containsExactly(1, 2);
    }

    private TableIndex build() {
        return ask(IndexRequest.create(1, 2, List.of(3)));
    }

    private TableIndex ask(IndexRequest request) {
        IndexRequests.send(mirror.clock, mirror.objects, request);
        mirror.round();
        return mirror.state().table(1).indexes().firstEntry().getValue();
    }

    private void insert(int rows, int length) {
        insert(rows, id -> id + "x".repeat(length));
    }

    private void insert(int rows, LongFunction<String> body) {
        long[] ids = LongStream.range(nextId, nextId + rows).toArray();
        nextId += rows;
        RowBlock block = RowBlock.of(
                LongVector.of(ids),
                LongVector.of(LongStream.of(ids).map(id -> id * 7919 % 101).toArray()),
                BytesVector.of(LongStream.of(ids).mapToObj(body).toArray(String[]::new)));
        int[] inserts = new int[rows];
        Arrays.fill(inserts, Operation.INSERT.ordinal());
        mirror.batches.publish(List.of(), List.of(mirror.batches.changes(DOCS, block, inserts)));
        mirror.round();
    }
}

package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.tidewater.dialect.divide.Division;
import io.tidewater.dialect.divide.Divisions;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.executor.expression.NotCompilable;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.executor.operator.SharedRun;
import io.tidewater.executor.operator.Streams;
import io.tidewater.executor.operator.TooLarge;
import io.tidewater.executor.vector.Representation;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs each translation in Java, over the same scans. As on a node, DuckDB takes what Java cannot. */
final class JavaMirror extends DuckDbMirror {
    private static final long MAX_ROWS = 3_000_000;
    /** So that even small tables come in several batches. */
    private static final int BATCH_ROWS = 100;

    private static final int UNUSED_ENTRIES = 3;

    private final Multiset<String> leftToDuckDb = TreeMultiset.create();
    private final AtomicLong streamedRows = new AtomicLong();
    private Schedule schedule;
    private int runs;
    private int streamedRuns;
    private int nodes;
    private int spreadRuns;

    JavaMirror(Connection postgres) throws SQLException {
        this(postgres, null);
    }

    /** @param schedule if given, every grouping and top-N that can takes its largest scan block by block */
    JavaMirror(Connection postgres, Schedule schedule) throws SQLException {
        super(postgres);
        this.schedule = schedule;
    }

    void follow(Schedule next) {
        schedule = next;
    }

    /** From now on, so many nodes compute a step of each query that has a division. With zero, none is spread. */
    void spreadOver(int count) {
        nodes = count;
    }

    int spreadRuns() {
        return spreadRuns;
    }

    int runsLeftToDuckDb() {
        return leftToDuckDb.size();
    }

    /** How many have been taken block by block. */
    long streamedRows() {
        return streamedRows.get();
    }

    int streamedRuns() {
        return streamedRuns;
    }

    @Override
    List<List<String>> run(Translation translation, Binding binding, ZoneId zone, ScanSql.Form scans) {
        runs++;
        CompiledQuery.Result result;
        try {
            CompiledQuery query = CompiledQuery.of(translation);
            IntFunction<List<Object[]>> stored = index -> stored(translation, binding, index, scans);
            result = spread(query, translation, binding, stored)
                    .orElseGet(() -> inJava(query, binding, index -> scan(translation, index, stored.apply(index))));
        } catch (NotCompilable | TooLarge e) {
            leftToDuckDb.add(e.toString());
            return super.run(translation, binding, zone, scans);
        }
        List<List<String>> rows = new ArrayList<>();
        for (int row = 0; row < result.size(); row++) {
            List<String> texts = new ArrayList<>();
            for (Slot slot : translation.plan().slots()) {
                Object value = result.columns().get(texts.size()).get(row);
                texts.add(value == null ? null : ValueText.print(value, slot.type(), zone));
            }
            rows.add(texts);
        }
        return rows;
    }

    private CompiledQuery.Result inJava(CompiledQuery query, Binding binding, IntFunction<Scan> scans) {
        if (schedule == null) {
            return query.run(binding.evaluator(), scans, MAX_ROWS, () -> {});
        }
        List<Scan> all =
                IntStream.range(0, binding.scans().size()).mapToObj(scans).toList();
        Streams chosen = query.streams(all::get, _ -> true);
        List<Scan> dealt = IntStream.range(0, all.size())
                .mapToObj(index -> chosen.contains(index)
                        ? new GivenScan(schedule.order().apply(((GivenScan) all.get(index)).batches()), streamedRows)
                        : all.get(index))
                .toList();
        Streams streams = query.streams(dealt::get, _ -> true);
        streamedRuns += streams.isEmpty() ? 0 : 1;
        return query.run(binding.evaluator(), streams, schedule.helpers(), MAX_ROWS, () -> {});
    }

    private Optional<CompiledQuery.Result> spread(
            CompiledQuery query, Translation translation, Binding binding, IntFunction<List<Object[]>> stored) {
        if (nodes == 0 || translation.isVolatile()) {
            return Optional.empty();
        }
        var divisions = new Divisions(
                translation,
                query.foldingSteps(),
                scan -> Iterables.getFirst(scan.table().primaryKey(), -1));
        if (divisions.all().isEmpty()) {
            return Optional.empty();
        }
        spreadRuns++;
        Division division = divisions.all().get(runs % divisions.all().size());
        List<List<Object[]>> rows =
                IntStream.range(0, binding.scans().size()).mapToObj(stored).toList();
        BiFunction<BitSet, Integer, SharedRun> open = (opened, node) -> {
            List<Scan> scans = translation.scans().stream()
                    .map(scan -> opened.get(scan.index())
                            ? scan(translation, scan.index(), share(rows.get(scan.index()), scan, division, node))
                            : new GivenScan(List.of()))
                    .toList();
            Streams streams = query.streams(scans::get, _ -> runs % 4 > 0);
            return query.share(binding.evaluator(), streams, schedule.helpers(), MAX_ROWS, () -> {});
        };
        int step = division.step();
        List<byte[]> states = IntStream.range(0, nodes)
                .mapToObj(node ->
                        open.apply(divisions.scansOf(step, List.of()), node).stateOf(step, division.apart()))
                .toList();
        SharedRun merging = open.apply(new BitSet(), -1);
        merging.give(step, states.subList(1, nodes));
        SharedRun rest = open.apply(divisions.scansOfRest(List.of(step)), -1);
        rest.give(step, List.of(states.getFirst(), merging.stateOf(step, Set.of())));
        return Optional.of(rest.result());
    }

    /** Any way to deal the values serves, and any way to deal the rows if the query does not read those. A node of -1 has all. */
    private List<Object[]> share(List<Object[]> rows, ScanPlan scan, Division division, int node) {
        Integer columnId = division.ranged().get(scan.index());
        if (columnId == null || node < 0) {
            return rows;
        }
        int place = Iterables.indexOf(scan.outputs(), output -> output.column().id() == columnId);
        return IntStream.range(0, rows.size())
                .filter(row -> switch (place < 0 ? (Object) row : rows.get(row)[place]) {
                    case null -> false;
                    case Number number -> Math.floorMod(number.longValue() / 3, nodes) == node;
                    case Object bytes -> Math.floorMod(Arrays.hashCode((byte[]) bytes), nodes) == node;
                })
                .mapToObj(rows::get)
                .toList();
    }

    private List<Object[]> stored(Translation translation, Binding binding, int index, ScanSql.Form form) {
        List<ScanPlan.Output> outputs = translation.scans().get(index).outputs();
        List<Object[]> rows = new ArrayList<>();
        try (Statement statement = duck.createStatement();
                ResultSet found = statement.executeQuery(ScanSql.asStored(translation, binding, index, form))) {
            while (found.next()) {
                Object[] row = new Object[outputs.size()];
                for (int i = 0; i < row.length; i++) {
                    Object value = found.getObject(i + 2);
                    row[i] = value == null || value instanceof Number ? value : found.getBytes(i + 2);
                }
                rows.add(row);
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
        return rows;
    }

    private Scan scan(Translation translation, int index, List<Object[]> rows) {
        List<ScanPlan.Output> outputs = translation.scans().get(index).outputs();
        List<List<Object[]>> parts = Lists.partition(rows, BATCH_ROWS);
        List<List<ColumnVector>> columns = new ArrayList<>();
        for (ScanPlan.Output output : outputs) {
            int place = columns.size();
            columns.add(inSomeForm(
                    parts.stream()
                            .map(part -> column(part, place, output.column().type()))
                            .toList(),
                    runs + place));
        }
        return new GivenScan(IntStream.range(0, parts.size())
                .mapToObj(part -> new Batch(
                        parts.get(part).size(),
                        columns.stream().map(column -> column.get(part)).toList()))
                .toList());
    }

    /** Strings come as they are, with a dictionary for each batch, or with one for all. Half of the dictionaries are codebooks. */
    private static List<ColumnVector> inSomeForm(List<ColumnVector> batches, int choice) {
        if (batches.isEmpty() || batches.getFirst() instanceof LongVector || choice % 3 == 0) {
            return batches;
        }
        return choice % 3 == 1
                ? coded(batches, choice / 12 % 2 == 0)
                : batches.stream()
                        .map(batch ->
                                coded(List.of(batch), choice / 12 % 2 == 0).getFirst())
                        .toList();
    }

    /** Most entries are in no row. */
    private static List<ColumnVector> coded(List<ColumnVector> batches, boolean isCodebook) {
        var entries = new BytesVector.Builder(1);
        Map<ByteBuffer, Integer> known = new HashMap<>();
        List<int[]> codes = new ArrayList<>();
        for (ColumnVector batch : batches) {
            codes.add(IntStream.range(0, batch.size())
                    .map(row -> known.computeIfAbsent(ByteBuffer.wrap(((BytesVector) batch).get(row)), value -> {
                        for (int i = 0; i < UNUSED_ENTRIES; i++) {
                            entries.add(new byte[] {'?'});
                        }
                        entries.add(value.array());
                        return known.size() * (UNUSED_ENTRIES + 1) + UNUSED_ENTRIES;
                    }))
                    .toArray());
        }
        BytesVector all = entries.build();
        return IntStream.range(0, batches.size())
                .<ColumnVector>mapToObj(i -> new BytesVector(
                        all.data(), all.offsets(), codes.get(i), batches.get(i).nulls(), isCodebook ? all : null))
                .toList();
    }

    private static ColumnVector column(List<Object[]> rows, int index, SqlType type) {
        boolean isLong = type.isFixed()
                ? type.precision() <= 18
                : !type.travelsAsText() && Representation.of(type).isLong();
        var longs = new LongVector.Builder(rows.size());
        var bytes = new BytesVector.Builder(rows.size());
        for (Object[] row : rows) {
            switch (row[index]) {
                case null -> (isLong ? longs : bytes).addNull();
                case Double number -> longs.add(Double.doubleToRawLongBits(number));
                case Number whole when isLong -> longs.add(whole.longValue());
                case BigInteger wide ->
                    bytes.add(ByteBuffer.allocate(16)
                            .putLong(wide.shiftRight(64).longValue())
                            .putLong(wide.longValue())
                            .array());
                default -> bytes.add((byte[]) row[index]);
            }
        }
        return isLong ? longs.build() : bytes.build();
    }

    @Override
    public void close() throws SQLException {
        super.close();
        assertThat(leftToDuckDb).as("left to DuckDB, of %d queries", runs).hasSizeLessThanOrEqualTo(runs / 100);
    }
}

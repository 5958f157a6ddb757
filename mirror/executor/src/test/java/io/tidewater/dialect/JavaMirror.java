package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.executor.expression.NotCompilable;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.executor.operator.Helpers;
import io.tidewater.executor.operator.Streams;
import io.tidewater.executor.operator.TooLarge;
import io.tidewater.executor.vector.Representation;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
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
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs each translation in Java, over the same scans. As on a node, DuckDB takes what Java cannot. */
final class JavaMirror extends DuckDbMirror {
    private static final long MAX_ROWS = 3_000_000;
    /** So that even small tables come in several batches. */
    private static final int BATCH_ROWS = 100;

    private final Multiset<String> leftToDuckDb = TreeMultiset.create();
    private final Helpers helpers;
    private int runs;
    private int streamedRuns;

    JavaMirror(Connection postgres) throws SQLException {
        this(postgres, null);
    }

    /** @param helpers if given, every grouping that can takes its largest scan batch by batch */
    JavaMirror(Connection postgres, Helpers helpers) throws SQLException {
        super(postgres);
        this.helpers = helpers;
    }

    /** Three threads beside the caller's, for as long as they are free. */
    static Helpers helpers(BooleanSupplier areFree) {
        return new Helpers(Thread::startVirtualThread, new Cancellation() {
            @Override
            public void check() {}

            @Override
            public int freeThreads() {
                return areFree.getAsBoolean() ? 4 : 0;
            }
        });
    }

    int streamedRuns() {
        return streamedRuns;
    }

    @Override
    List<List<String>> run(Translation translation, Binding binding, ZoneId zone, ScanSql.Form scans) {
        runs++;
        CompiledQuery.Result result;
        try {
            result = inJava(CompiledQuery.of(translation), binding, index -> scan(translation, binding, index, scans));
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
        if (helpers == null) {
            return query.run(binding.evaluator(), scans, MAX_ROWS, () -> {});
        }
        List<Scan> all =
                IntStream.range(0, binding.scans().size()).mapToObj(scans).toList();
        Streams streams = query.streams(all::get, _ -> true);
        streamedRuns += streams.isEmpty() ? 0 : 1;
        return query.run(binding.evaluator(), streams, helpers, MAX_ROWS, () -> {});
    }

    private Scan scan(Translation translation, Binding binding, int index, ScanSql.Form form) {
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
        return new GivenScan(Lists.partition(rows, BATCH_ROWS).stream()
                .map(part -> new Batch(
                        part.size(),
                        IntStream.range(0, outputs.size())
                                .mapToObj(i ->
                                        column(part, i, outputs.get(i).column().type()))
                                .toList()))
                .toList());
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

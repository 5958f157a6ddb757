package io.tidewater.engine.lane;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.Work;
import io.tidewater.dialect.JavaFunction;
import io.tidewater.dialect.duckdb.DuckDbSetup;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.engine.Failures;
import io.tidewater.engine.duckdb.DuckChunk;
import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.engine.duckdb.DuckVector;
import io.tidewater.engine.duckdb.ScalarFunction;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs one of the dialect's functions over a chunk. Rows with the arguments of an earlier row share its result. */
final class JavaCalls {

    static final int LARGE_BYTES = 1 << 20;
    private static final int LARGE_RESULT_BYTES = 8 << 20;

    /** A call holds several copies of its arguments and result on the heap, so few with large ones run at once. */
    private static final Semaphore LARGE_CALLS =
            new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() >> 31, 1, 16));

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    private final JavaFunction function;
    private final DuckChunk arguments;
    private final DuckVector result;
    private final Object[] values;

    /** The row that the values are of. Most calls have constant arguments, which are then read only once. */
    private int lastRow = -1;

    private JavaCalls(JavaFunction function, DuckChunk arguments, DuckVector result) {
        this.function = function;
        this.arguments = arguments;
        this.result = result;
        values = new Object[arguments.columnCount()];
    }

    /** All that translations call. */
    static List<ScalarFunction> all() {
        return Stream.concat(DuckDbSetup.functions().stream().map(JavaCalls::of), TreeCalls.functions())
                .toList();
    }

    static ScalarFunction of(JavaFunction function) {
        return new ScalarFunction(
                function.name(),
                function.parameters().stream().map(JavaCalls::duckType).toList(),
                duckType(function.result()),
                (arguments, result) -> {
                    try {
                        new JavaCalls(function, arguments, result).run();
                    } catch (StackOverflowError _) {
                        throw DuckDbSetup.carry(Failures.nestedTooDeeply());
                    }
                });
    }

    private static DuckType duckType(JavaFunction.Carrier carrier) {
        return DuckType.of(DuckType.Kind.valueOf(carrier.name()));
    }

    private void run() {
        var repeats = new RepeatedRows(
                arguments.rows(),
                IntStream.range(0, values.length).mapToObj(arguments::column).toArray(DuckVector[]::new));
        for (int row = 0; row < arguments.rows(); row++) {
            if (hasNull(row)) {
                result.setNull(row);
                continue;
            }
            int earlier = repeats.areWorthFinding(row) ? repeats.earlierLike(row) : -1;
            if (earlier >= 0) {
                result.copyRow(earlier, row);
                continue;
            }
            callWithRoom(row);
            Work.backTo(0);
        }
    }

    private boolean hasNull(int row) {
        for (int i = 0; i < values.length; i++) {
            if (arguments.column(i).isNull(row)) {
                return true;
            }
        }
        return false;
    }

    private void callWithRoom(int row) {
        long bytes = 0;
        // Functions such as repeat, lpad and replace can yield the product of their arguments' sizes.
        double product = 1;
        for (int i = 0; i < values.length; i++) {
            DuckVector column = arguments.column(i);
            long size = column.type().isString() ? column.length(row) : column.getLong(row);
            bytes += column.type().isString() ? size : 0;
            product *= size > 1 && size <= Integer.MAX_VALUE ? (double) size : 1;
        }
        if (bytes <= LARGE_BYTES && (bytes == 0 || !result.type().isString() || product <= LARGE_RESULT_BYTES)) {
            call(row);
        } else {
            runLarge(bytes, () -> call(row));
        }
    }

    /** @param bytes those of one row's arguments */
    static void runLarge(long bytes, Runnable call) {
        if (bytes > LaneRun.MAX_ROW_BYTES) {
            throw DuckDbSetup.carry(Failures.tooLarge("an argument of a function", LaneRun.MAX_ROW_BYTES));
        }
        while (!Uninterruptibles.tryAcquireUninterruptibly(LARGE_CALLS, CHECK_INTERVAL)) {
            Work.check();
        }
        try {
            Work.charge(Footprint.ofText(bytes));
            call.run();
        } finally {
            LARGE_CALLS.release();
        }
    }

    private void call(int row) {
        for (int i = 0; i < values.length; i++) {
            DuckVector column = arguments.column(i);
            if (lastRow < 0 || !column.sameCell(row, lastRow)) {
                values[i] = function.reader().apply(i, carried(column, row));
            }
        }
        lastRow = row;
        Object value = function.body().apply(values);
        if (value == null) {
            result.setNull(row);
            return;
        }
        switch (function.result()) {
            case BOOLEAN -> result.setLong(row, (Boolean) value ? 1 : 0);
            case BIGINT, TIMESTAMP -> result.setLong(row, (Long) value);
            case DOUBLE -> result.setDouble(row, (Double) value);
            case VARCHAR -> {
                byte[] text = ((String) value).getBytes(UTF_8);
                StringCap.check(text.length);
                result.setBytes(row, text);
            }
        }
    }

    private static Object carried(DuckVector column, int row) {
        return switch (column.type().kind()) {
            case BOOLEAN -> column.getLong(row) != 0;
            case DOUBLE -> column.getDouble(row);
            case VARCHAR -> new String(column.getBytes(row), UTF_8);
            default -> column.getLong(row);
        };
    }
}

package io.tidewater.query.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidewater.dialect.Engine;
import io.tidewater.dialect.JavaFunction;
import io.tidewater.query.duckdb.DuckChunk;
import io.tidewater.query.duckdb.DuckConnection;
import io.tidewater.query.duckdb.DuckDatabase;
import io.tidewater.query.duckdb.DuckType;
import io.tidewater.query.duckdb.DuckVector;
import io.tidewater.query.duckdb.ScalarFunction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** A DuckDB instance that can reach no file, extension or setting, with a pool of connections to it. */
final class Lane implements AutoCloseable {
    private static final Map<String, String> OFFLINE = Map.of(
            "autoinstall_known_extensions", "false",
            "autoload_known_extensions", "false",
            "allow_community_extensions", "false",
            "allow_persistent_secrets", "false");

    private final DuckDatabase database;

    private final Deque<PlanCache> idle = new ArrayDeque<>();
    private boolean closed;

    /** Has no threads of its own, and never spills. */
    static Lane quick(EngineLimits limits) {
        return new Lane(
                Map.of("threads", "1", "memory_limit", limits.quickBytes() + "B", "temp_directory", ""),
                0,
                limits.quickBytes() + limits.stringBytes());
    }

    static Lane heavy(EngineLimits limits) {
        try {
            Files.createDirectories(limits.spillDirectory());
            MoreFiles.deleteDirectoryContents(limits.spillDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Map<String, String> options = Map.of(
                "threads",
                Integer.toString(limits.heavyThreads()),
                "memory_limit",
                limits.heavyBytes() + "B",
                "temp_directory",
                limits.spillDirectory().toString(),
                "scheduler_process_partial",
                "true",
                "preserve_insertion_order",
                "false");
        return new Lane(options, limits.spillBytes(), limits.heavyBytes() + limits.stringBytes());
    }

    private Lane(Map<String, String> options, long spillBytes, long hardLimitBytes) {

        Map<String, String> all = new HashMap<>(OFFLINE);
        all.putAll(options);
        // The instance stores nothing that one query's internal error could damage for the others.
        all.put("disable_database_invalidation", "true");
        database = new DuckDatabase(all, hardLimitBytes);
        for (JavaFunction function : Engine.functions()) {
            database.register(new ScalarFunction(
                    function.name(),
                    function.parameters().stream().map(Lane::duckType).toList(),
                    duckType(function.result()),
                    (arguments, result) -> apply(function, arguments, result)));
        }
        try (DuckConnection connection = database.connect()) {
            Engine.setUp().forEach(connection::run);
            // DuckDB accepts this one among the options, and then ignores it.
            connection.run("SET max_temp_directory_size = '" + spillBytes + "B'");
            connection.run("SET enable_external_access = false; SET lock_configuration = true");
        }
    }

    long usedBytes() {
        return database.usedBytes();
    }

    /** The connection used last, whose plans are the likeliest to be wanted again. */
    synchronized PlanCache borrow() {
        if (closed) {
            throw Failures.shuttingDown();
        }
        return idle.isEmpty() ? new PlanCache(database.connect()) : idle.pop();
    }

    synchronized void giveBack(PlanCache connection) {
        if (closed) {
            connection.close();
        } else {
            idle.push(connection);
        }
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            idle.forEach(PlanCache::close);
            database.close();
        }
    }

    private static DuckType duckType(JavaFunction.Carrier carrier) {
        return DuckType.of(DuckType.Kind.valueOf(carrier.name()));
    }

    private static void apply(JavaFunction function, DuckChunk arguments, DuckVector result) {
        Object[] values = new Object[arguments.columnCount()];
        for (int row = 0; row < arguments.rows(); row++) {
            switch (read(arguments, row, values) ? function.body().apply(values) : null) {
                case null -> result.setNull(row);
                case Boolean flag -> result.setLong(row, flag ? 1 : 0);
                case Long number -> result.setLong(row, number);
                case Double number -> result.setDouble(row, number);
                case String text -> result.setBytes(row, text.getBytes(UTF_8));
                case Object other ->
                    throw new IllegalStateException(function.name() + " returned a " + other.getClass());
            }
        }
    }

    /** Returns false if an argument is null. */
    private static boolean read(DuckChunk arguments, int row, Object[] into) {
        for (int i = 0; i < into.length; i++) {
            DuckVector column = arguments.column(i);
            if (column.isNull(row)) {
                return false;
            }
            into[i] = switch (column.type().kind()) {
                case BOOLEAN -> column.getLong(row) != 0;
                case DOUBLE -> column.getDouble(row);
                case VARCHAR -> {
                    if (column.length(row) > LaneRun.MAX_ROW_BYTES) {
                        throw Engine.carry(Failures.tooLarge("an argument of a function", LaneRun.MAX_ROW_BYTES));
                    }
                    yield new String(column.getBytes(row), UTF_8);
                }
                default -> column.getLong(row);
            };
        }
        return true;
    }
}

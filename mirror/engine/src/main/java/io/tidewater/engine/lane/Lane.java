package io.tidewater.engine.lane;

import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidewater.dialect.duckdb.DuckDbSetup;
import io.tidewater.engine.EngineLimits;
import io.tidewater.engine.Failures;
import io.tidewater.engine.Job;
import io.tidewater.engine.duckdb.DuckChunk;
import io.tidewater.engine.duckdb.DuckConnection;
import io.tidewater.engine.duckdb.DuckDatabase;
import io.tidewater.engine.duckdb.DuckException;
import io.tidewater.engine.duckdb.DuckQuery;
import io.tidewater.engine.duckdb.DuckResult;
import io.tidewater.engine.duckdb.Shift;
import io.tidewater.pgsql.PgException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A DuckDB instance that can reach no file, extension or setting, with a pool of connections to it. */
public final class Lane implements AutoCloseable {
    private static final Map<String, String> OFFLINE = Map.of(
            "autoinstall_known_extensions", "false",
            "autoload_known_extensions", "false",
            "allow_community_extensions", "false",
            "allow_persistent_secrets", "false");

    private final DuckDatabase database;
    private final long limitBytes;
    private final long spareBytes;

    private final Deque<PlanCache> idle = new ArrayDeque<>();
    private final Supplier<Long> usedBytes = Suppliers.memoizeWithExpiration(this::measure, Duration.ofMillis(50));
    private boolean closed;

    /** Has no threads of its own, and never spills. */
    public static Lane quick(long bytes) {
        return new Lane(Map.of("threads", "1", "memory_limit", bytes + "B", "temp_directory", ""), bytes, 0, bytes / 8);
    }

    public static Lane heavy(EngineLimits limits) {
        try {
            MoreFiles.deleteDirectoryContents(limits.spillDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Map<String, String> options = Map.of(
                "threads",
                Integer.toString(limits.heavyThreads() + limits.spareThreads()),
                "external_threads",
                Integer.toString(1 + limits.spareThreads()),
                "memory_limit",
                limits.heavyBytes() + "B",
                "temp_directory",
                limits.spillDirectory().toString(),
                "scheduler_process_partial",
                "true",
                "preserve_insertion_order",
                "false");
        return new Lane(options, limits.heavyBytes(), limits.spillBytes(), 0);
    }

    private Lane(Map<String, String> options, long limitBytes, long spillBytes, long spareBytes) {
        this.limitBytes = limitBytes;
        this.spareBytes = spareBytes;

        Map<String, String> all = new HashMap<>(OFFLINE);
        all.putAll(options);
        // The instance stores nothing that one query's internal error could damage for the others.
        all.put("disable_database_invalidation", "true");
        database = new DuckDatabase(all);
        JavaCalls.all().forEach(database::register);
        try (DuckConnection connection = database.connect()) {
            DuckDbSetup.setUp().forEach(connection::run);
            // DuckDB accepts this one among the options, and then ignores it.
            connection.run("SET max_temp_directory_size = '" + spillBytes + "B'");
            connection.run("SET enable_external_access = false; SET lock_configuration = true");
        }
    }

    public Shift newShift() {
        return database.newShift();
    }

    /** What DuckDB counted at most 50 ms ago. */
    public long usedBytes() {
        return usedBytes.get();
    }

    /** What DuckDB counts now. */
    public long measure() {
        try {
            return Long.parseLong(texts("SELECT sum(memory_usage_bytes)::VARCHAR FROM duckdb_memory()")
                    .getFirst());
        } catch (DuckException | PgException _) {
            // It is too full to count, or closed.
            return limitBytes;
        }
    }

    /** The one column of a query of our own. */
    List<String> texts(String sql) {
        PlanCache plans = borrow();
        try (DuckResult result =
                plans.execute(new Job.Call(new DuckQuery(sql, List.of()), List.of()), List.of(), () -> {})) {
            List<String> texts = new ArrayList<>();
            for (DuckChunk chunk = result.next(); chunk != null; chunk = result.next()) {
                for (int row = 0; row < chunk.rows(); row++) {
                    texts.add(new String(chunk.column(0).getBytes(row), StandardCharsets.UTF_8));
                }
            }
            return texts;
        } finally {
            pool(plans);
        }
    }

    /** The connection used last, whose plans are the likeliest to be wanted again. */
    synchronized PlanCache borrow() {
        if (closed) {
            throw Failures.shuttingDown();
        }
        return idle.isEmpty() ? new PlanCache(database.connect()) : idle.pop();
    }

    /** A plan keeps the hash tables of its last run, so plans stay only while the lane has memory to spare. */
    void giveBack(PlanCache connection) {
        if (spareBytes == 0 || usedBytes() >= spareBytes) {
            connection.forgetPlans();
        }
        connection.forgetLongPlans();
        pool(connection);
    }

    private synchronized void pool(PlanCache connection) {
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
}

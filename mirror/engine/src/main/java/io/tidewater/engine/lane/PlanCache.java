package io.tidewater.engine.lane;

import io.tidewater.engine.Job;
import io.tidewater.engine.duckdb.DuckConnection;
import io.tidewater.engine.duckdb.DuckQuery;
import io.tidewater.engine.duckdb.DuckResult;
import io.tidewater.engine.duckdb.DuckStatement;
import io.tidewater.engine.duckdb.RowSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** One DuckDB connection, and the statements that it has prepared lately. */
final class PlanCache implements AutoCloseable {
    private static final int MAX_PLANS = 32;
    private static final int LONG_TEXT = 64 << 10;

    /** @param magnitudes of the scans' estimates, in powers of four: when those change, so may the best join order */
    private record Key(DuckQuery query, List<Integer> magnitudes) {}

    private final DuckConnection connection;
    private final SequencedMap<Key, DuckStatement> plans = new LinkedHashMap<>(16, 0.75f, true);

    PlanCache(DuckConnection connection) {
        this.connection = connection;
    }

    DuckConnection connection() {
        return connection;
    }

    DuckResult execute(Job.Call call, List<? extends RowSource> sources, Runnable betweenTasks) {
        var key = new Key(
                call.query(),
                sources.stream()
                        .map(source -> Long.numberOfLeadingZeros(source.estimatedRows()) / 2)
                        .toList());
        DuckStatement statement = plans.computeIfAbsent(key, it -> connection.prepare(it.query(), sources));
        if (plans.size() > MAX_PLANS) {
            plans.pollFirstEntry().getValue().close();
        }

        return statement.execute(call.parameters(), sources, betweenTasks);
    }

    /** Nothing counts the memory of a plan, or of its text. */
    void forgetLongPlans() {
        plans.entrySet().removeIf(plan -> {
            boolean isLong = plan.getKey().query().sql().length() > LONG_TEXT;
            if (isLong) {
                plan.getValue().close();
            }
            return isLong;
        });
    }

    void forgetPlans() {
        plans.values().forEach(DuckStatement::close);
        plans.clear();
    }

    @Override
    public void close() {
        forgetPlans();
        connection.close();
    }
}

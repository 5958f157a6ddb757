package io.tidewater.query.route;

import com.google.common.math.LongMath;
import io.micrometer.core.instrument.Counter;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.engine.result.JavaAnswer;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.executor.operator.Streams;
import io.tidewater.executor.operator.TooLarge;
import io.tidewater.pgsql.settings.SettingDefinition;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.RunSizes.Size;
import io.tidewater.scan.Scan;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs queries in Java, on their sessions' threads, and notes how large they prove. */
public final class JavaRuns {
    static final String MAX_ROWS = "tidewater.java_rows";

    /** A run over so many rows takes under a millisecond. */
    private static final long SMALL_ROWS = 20_000;
    /** Up to so many rows, one thread here is done before DuckDB has got all of its own going. */
    static final long LONE_ROWS = 300_000;

    /** As in DuckDB's quick lane. A larger result is better streamed. */
    private static final long MAX_RESULT_BYTES = 2 << 20;

    private static final long LATE_NANOS = Duration.ofMillis(10).toNanos();

    private final QueryEngine engine;
    private final LoneStreams loneStreams;
    private final Counter answered;
    private final Counter handedOver;

    JavaRuns(NodeContext context, QueryEngine engine, LoneStreams loneStreams) {
        this.loneStreams = loneStreams;
        this.engine = engine;
        answered = context.metrics().counter("java_answers");
        handedOver = context.metrics().counter("java_handovers");
    }

    /** A session may lower the node's limit. */
    static SettingDefinition setting(NodeContext context) {
        long most = context.get(Settings.QUERY_JAVA_ROWS);
        return SettingDefinition.integer(MAX_ROWS, most, 0, most);
    }

    /** Empty if Java cannot run it, or may not. */
    public static Optional<CompiledQuery> compiled(BoundQuery query) {
        return maxRows(query) == 0 ? Optional.empty() : query.plan().compiled();
    }

    /** Which executor ran can show, so a limit of the session's own choice would let it count hidden rows. */
    private static long maxRows(BoundQuery query) {
        long own = query.scope().settings().getLong(MAX_ROWS);
        return own > 0 && query.plan().translation().hidesRows() ? query.scope().maxJavaRows() : own;
    }

    /** By the estimates of its scans, which it plans. */
    Size expectedSize(CompiledQuery compiled, BoundQuery query) {
        Size whole = gainsFromThreads(query) ? Size.LARGE : sizeOf(expectedRows(query), maxRows(query));
        return whole == Size.LARGE
                        && loneStreams.of(compiled, query, maxRows(query)).isPresent()
                ? Size.MIDDLING
                : whole;
    }

    /** Whether DuckDB would end it sooner, since the node is idle. */
    static boolean gainsFromThreads(BoundQuery query) {
        return QueryEngine.gainsFromFreeThreads(query.scans(), query.running()) && expectedRows(query) > LONE_ROWS;
    }

    private static Size sizeOf(long rows, long maxRows) {
        return rows > maxRows ? Size.LARGE : rows > SMALL_ROWS ? Size.MIDDLING : Size.SMALL;
    }

    private static long expectedRows(BoundQuery query) {
        long rows = 0;
        for (Scan scan : query.scans()) {
            rows = LongMath.saturatedAdd(rows, scan.sweeps() ? Long.MAX_VALUE : scan.estimatedRows());
        }
        return rows;
    }

    /**
     * Null if it looks larger than {@code most}, or proves too large. Its scans then stay planned for the next route.
     *
     * @param standsBack whether to leave a query that looks small enough to DuckDB all the same
     */
    @Nullable
    HeldRows run(CompiledQuery compiled, BoundQuery query, Size most, Predicate<BoundQuery> standsBack) {
        RunningQuery running = query.running();
        Size[] found = {Size.LARGE};
        long[] start = new long[1];
        HeldRows rows = engine.inJava(running, () -> {
            start[0] = System.nanoTime();
            long maxRows = maxRows(query);
            long expectedRows = expectedRows(query);
            Size whole = sizeOf(expectedRows, maxRows);
            Optional<Streams> streams = loneStreams.of(compiled, query, maxRows);
            Size expected = streams.isPresent() && whole == Size.LARGE ? Size.MIDDLING : whole;
            boolean triesWhole = whole.compareTo(most) <= 0 && !standsBack.test(query);
            if (expected.compareTo(most) > 0 || (streams.isEmpty() && !triesWhole)) {
                found[0] = expected;
                return null;
            }
            running.expectRows(expectedRows);
            Evaluator evaluator = query.binding().evaluator();
            HeldRows answer = streams.map(chosen -> attempt(
                            compiled,
                            () -> compiled.run(
                                    evaluator, chosen, LoneStreams.helpers(query), maxRows, running::giveWay)))
                    .orElse(null);
            if (answer == null && triesWhole) {
                answer =
                        attempt(compiled, () -> compiled.run(evaluator, query.scans()::get, maxRows, running::giveWay));
            } else if (answer == null) {
                found[0] = whole;
            }
            if (answer == null) {
                handedOver.increment();
            } else {
                answered.increment();
                found[0] = expected == Size.SMALL && running.hasProvedLarge() ? Size.SLOW : expected;
            }
            return answer;
        });
        if (found[0] == Size.SMALL && System.nanoTime() - start[0] > LATE_NANOS) {
            query.plan().sizes().noteLate(query.sizeKey());
        } else {
            query.plan().sizes().note(query.sizeKey(), found[0]);
        }
        return rows;
    }

    private static @Nullable HeldRows attempt(CompiledQuery compiled, Supplier<CompiledQuery.Result> run) {
        try {
            return Work.briefly(() ->
                            Work.ifAffordable(() -> JavaAnswer.of(compiled.outputs(), run.get(), MAX_RESULT_BYTES)))
                    .orElse(null);
        } catch (TooLarge _) {
            return null;
        }
    }
}

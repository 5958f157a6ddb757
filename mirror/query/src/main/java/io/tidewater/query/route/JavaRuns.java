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
import io.tidewater.executor.operator.TooLarge;
import io.tidewater.pgsql.settings.SettingDefinition;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.RunReport;
import io.tidewater.query.plan.RunSizes.Size;
import io.tidewater.query.route.StreamChoice.Choice;
import io.tidewater.scan.Dealt;
import io.tidewater.scan.Scan;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs queries in Java, on their sessions' threads, and notes how large they prove. */
public final class JavaRuns {
    static final String MAX_ROWS = "tidewater.java_rows";

    /** A run over so many rows takes under a millisecond. */
    private static final long SMALL_ROWS = 20_000;
    /** Up to so many rows, one thread here is done before DuckDB has got all of its own going. */
    private static final long LONE_ROWS = 300_000;

    /** What a scan that stops early is taken to give. A run that needs many more is handed over. */
    private static final long PREFIX_ROWS = 2 * SMALL_ROWS;

    /** As in DuckDB's quick lane. A larger result is better streamed. */
    private static final long MAX_RESULT_BYTES = 2 << 20;

    private static final long LATE_NANOS = Duration.ofMillis(10).toNanos();

    private final QueryEngine engine;

    private final Counter answered;
    private final Counter handedOver;

    JavaRuns(NodeContext context, QueryEngine engine) {
        this.engine = engine;
        answered = context.metrics().counter("java_answers", "Queries answered in Java.");
        handedOver = context.metrics().counter("java_handovers", "Queries that Java began and gave up.");
    }

    /** A session may lower the node's limit. */
    static SettingDefinition setting(NodeContext context) {
        long most = context.get(Settings.QUERY_JAVA_ROWS);
        return SettingDefinition.integer(MAX_ROWS, most, 0, most);
    }

    /** Empty if Java cannot run it, or may not. */
    public static Optional<CompiledQuery> compiled(BoundQuery query) {
        return maxRows(query) == 0 ? Optional.empty() : query.compiled();
    }

    /** Which executor ran can show, so a limit of the session's own choice would let it count hidden rows. */
    private static long maxRows(BoundQuery query) {
        long own = query.scope().settings().getLong(MAX_ROWS);
        return own > 0 && query.plan().translation().hidesRows() ? query.scope().maxJavaRows() : own;
    }

    /** By the estimates of its scans, which it plans. */
    Size expectedSize(CompiledQuery compiled, BoundQuery query) {
        Choice choice = StreamChoice.of(compiled, query, maxRows(query));
        return gainsFromThreads(compiled, query, choice) ? Size.LARGE : sizeOf(compiled, query, choice);
    }

    /** Of a run that goes to DuckDB. */
    static String whyNot(BoundQuery query) {
        CompiledQuery compiled = compiled(query).orElse(null);
        if (compiled == null) {
            return query.plan()
                    .partForDuckDb()
                    .map(part -> "Java cannot run " + part)
                    .orElse(MAX_ROWS + " is 0");
        }
        Choice choice = StreamChoice.of(compiled, query, maxRows(query));
        if (sizeOf(compiled, query, choice) == Size.LARGE) {
            return "Java would have to hold more rows than " + MAX_ROWS + " allows";
        }
        return gainsFromThreads(compiled, query, choice)
                ? "the node is idle, and Java would use one thread"
                : "it or a run like it has proved too slow or too large there";
    }

    /** Whether DuckDB would end it sooner, since the node is idle. */
    private static boolean gainsFromThreads(CompiledQuery compiled, BoundQuery query, @Nullable Choice choice) {
        return (choice == null ? expectedRows(compiled, query) : choice.serialRows()) > LONE_ROWS
                && QueryEngine.gainsFromFreeThreads(query.scans(), query.running());
    }

    private static Size sizeOf(CompiledQuery compiled, BoundQuery query, @Nullable Choice choice) {
        long rows = expectedRows(compiled, query);
        if (rows > maxRows(query)) {
            return choice != null && choice.isAllowed() ? Size.MIDDLING : Size.LARGE;
        }
        return rows > SMALL_ROWS ? Size.MIDDLING : Size.SMALL;
    }

    static long expectedRows(CompiledQuery compiled, BoundQuery query) {
        long rows = 0;
        for (int scan = 0; scan < query.scans().size(); scan++) {
            rows = LongMath.saturatedAdd(rows, expectedRows(compiled, query, scan));
        }
        return rows;
    }

    static long expectedRows(CompiledQuery compiled, BoundQuery query, int index) {
        Scan scan = query.scans().get(index);
        return scan.sweeps()
                ? Long.MAX_VALUE
                : Math.min(scan.estimatedRows(), compiled.stopsEarly(index) ? PREFIX_ROWS : Long.MAX_VALUE);
    }

    /**
     * Null if it looks larger than {@code most}, or proves too large. Its scans then stay planned for the next route.
     *
     * @param standsBack is asked whether to leave a query that looks small enough to DuckDB, if that would end it sooner
     */
    @Nullable
    HeldRows run(CompiledQuery compiled, BoundQuery query, Size most, BooleanSupplier standsBack) {
        RunningQuery running = query.running();
        Size[] found = {Size.LARGE};
        long[] start = new long[1];
        var heavy = new AtomicReference<@Nullable Choice>();
        HeldRows rows = engine.inJava(running, () -> {
            start[0] = System.nanoTime();
            Choice choice = StreamChoice.of(compiled, query, maxRows(query));
            Size expected = sizeOf(compiled, query, choice);
            if (expected.compareTo(most) > 0
                    || (gainsFromThreads(compiled, query, choice) && standsBack.getAsBoolean())) {
                found[0] = expected;
                return null;
            } else if (choice != null && choice.isHeavy()) {
                heavy.set(choice);
                return null;
            }
            running.allowForStreamed(choice == null ? 0 : Math.max(choice.streamedRows(), choice.readRows()));
            HeldRows answer = attempt(compiled, query, choice);
            if (answer != null) {
                found[0] = expected == Size.SMALL && running.hasProvedLarge() ? Size.SLOW : expected;
            }
            return answer;
        });
        if (heavy.get() != null) {
            rows = engine.inJavaAsHeavy(running, () -> attempt(compiled, query, heavy.get()));
            found[0] = rows == null ? Size.LARGE : Size.MIDDLING;
        }
        if (found[0] == Size.SMALL && System.nanoTime() - start[0] > LATE_NANOS) {
            query.plan().sizes().noteLate(query.sizeKey());
        } else {
            query.plan().sizes().note(query.sizeKey(), found[0]);
        }
        return rows;
    }

    private @Nullable HeldRows attempt(CompiledQuery compiled, BoundQuery query, @Nullable Choice choice) {
        HeldRows rows;
        try {
            rows = query.running()
                    .<@Nullable HeldRows>overRows(
                            query.plan().form().id(),
                            choice == null ? expectedRows(compiled, query) : choice.cost(),
                            () -> Work.briefly(() -> Work.ifAffordable(() -> JavaAnswer.of(
                                            compiled.outputs(), compute(compiled, query, choice), MAX_RESULT_BYTES)))
                                    .orElse(null));
        } catch (TooLarge _) {
            rows = null;
        }
        (rows == null ? handedOver : answered).increment();
        query.report().ifPresent(report -> report.note(RunReport.Way.JAVA, query));
        return rows;
    }

    private static CompiledQuery.Result compute(CompiledQuery compiled, BoundQuery query, @Nullable Choice choice) {
        Evaluator evaluator = query.binding().evaluator();
        Runnable giveWay = query.running()::giveWay;
        return choice == null
                ? compiled.run(evaluator, query.scans()::get, maxRows(query), giveWay)
                : compiled.run(
                        evaluator, choice.streams(), query.helpers(Dealt.ALL), choice.limit(maxRows(query)), giveWay);
    }
}

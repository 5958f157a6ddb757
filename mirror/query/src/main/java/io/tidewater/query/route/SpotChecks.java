package io.tidewater.query.route;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.micrometer.core.instrument.Counter;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.RepeatedJob;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.StoredValues;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.result.Answer;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.maintained.KeptShape;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.server.QueryBackend;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes a sample of the maintained answers again by a scan, in the background and one at a time. */
final class SpotChecks {
    /** The checks have a share of the lanes to themselves. */
    private static final String NO_USER = "";

    private static final Logger LOG = LoggerFactory.getLogger(SpotChecks.class);

    /** A check is followed by a pause of so many times its length. */
    private static final int REST = 100;

    private final Environment environment;
    private final QueryEngine engine;
    private final Duration pause;
    private final Counter done;
    private final RepeatedJob job;
    private final AtomicLong dueNanos;

    SpotChecks(NodeContext context, QueryEngine engine, Duration pause) {
        this.engine = engine;
        this.pause = pause;
        environment = context.environment();
        done = context.metrics().counter("maintained_checks", "Maintained answers compared with a scan's.");
        job = new RepeatedJob(environment, "check maintained answers", Duration.ofMinutes(10));
        context.metrics().watch("maintained_check", "Time since a maintained answer was last checked.", job);
        dueNanos = new AtomicLong(environment.nanoTime());
    }

    /** @param plan that of the query, or of the part of it that the shape answers */
    void offer(BoundQuery query, QueryPlan plan, KeptShape shape, CompiledQuery.Result rows) {
        long due = dueNanos.get();
        if (environment.nanoTime() >= due
                && shape.hasRested(pause.isZero() ? 0 : REST)
                && dueNanos.compareAndSet(due, Long.MAX_VALUE)) {
            long start = environment.nanoTime();
            shape.checking();
            try {
                // It must outlive the statement, whose parameters it reads now.
                var again = new BoundQuery(
                        plan, query.scope(), query.execution(), new RunningQuery(NO_USER, Cancellation.NONE));
                again.binding();
                QueryBackend.sessionThreads()
                        .newThread(() -> check(again, shape, rows, start))
                        .start();
            } catch (RuntimeException e) {
                rest(start);
                throw e;
            }
        }
    }

    private void check(BoundQuery query, KeptShape shape, CompiledQuery.Result rows, long start) {
        long workBefore = query.running().workNanos();
        try {
            QueryEngine.work(Cancellation.NONE, () -> Work.ifAffordable(() -> agree(query, rows)))
                    .ifPresent(agreed -> {
                        shape.checked(agreed, query.running().workNanos() - workBefore);
                        done.increment();
                        job.succeeded();
                    });
        } catch (RuntimeException e) {
            // A scan may meet a row that fails where the shape did not, and may lose its snapshot or its turn.
            LOG.debug("Could not check a maintained answer", e);
            if (!(e instanceof PgException expected) || expected.state() == SqlState.INTERNAL_ERROR) {
                job.failed(e);
            }
        } finally {
            rest(start);
        }
    }

    private boolean agree(BoundQuery query, CompiledQuery.Result rows) {
        List<Slot> slots = query.plan().translation().plan().slots();
        Multiset<List<@Nullable String>> kept = HashMultiset.create();
        rows.rows().forEach(row -> kept.add(texts(slots, column -> row[column])));
        try (Answer answer = engine.run(query.job(false), query.running())) {
            Multiset<List<@Nullable String>> scanned = HashMultiset.create();
            for (Batch next; (next = answer.next()) != null; ) {
                Batch batch = next;
                for (int i = 0; i < batch.size(); i++) {
                    int row = i;
                    scanned.add(texts(
                            slots,
                            column -> StoredValues.read(
                                    batch.columns().get(column),
                                    row,
                                    slots.get(column).type())));
                }
            }
            return rows.arbitrary() || kept.equals(scanned);
        }
    }

    private void rest(long start) {
        long now = environment.nanoTime();
        dueNanos.set(now + (pause.isZero() ? 0 : Math.max(pause.toNanos(), REST * (now - start))));
    }

    private static List<@Nullable String> texts(List<Slot> slots, IntFunction<@Nullable Object> values) {
        List<@Nullable String> texts = new ArrayList<>();
        for (int i = 0; i < slots.size(); i++) {
            // Either zero of a float may be the least or the greatest.
            Object value = values.apply(i);
            value = value instanceof Double number ? (Object) (number + 0.0) : value;
            SqlType type = slots.get(i).type();
            texts.add(value == null ? null : ValueText.print(value, type, ZoneOffset.UTC));
        }
        Work.charge(Footprint.OBJECT + Footprint.of(texts));
        return texts;
    }
}

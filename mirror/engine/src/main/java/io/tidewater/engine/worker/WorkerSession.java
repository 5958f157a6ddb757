package io.tidewater.engine.worker;

import io.tidewater.engine.Failures;
import io.tidewater.engine.Job;
import io.tidewater.engine.Tenant;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.admission.RunningQuery.Stage;
import io.tidewater.engine.lane.LaneRun;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.engine.result.Outcome;
import io.tidewater.engine.worker.WorkerProtocol.Order;
import io.tidewater.engine.worker.WorkerProtocol.Reply;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.table.vector.ColumnVector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The worker's side of the runs on one link. {@link WorkerRun} is the other. */
final class WorkerSession {
    /** A query that heeds no interrupt for this long takes the worker with it. */
    private static final Duration DEAFNESS = Duration.ofSeconds(15);

    /** Of a large result, for each wake-up of the two processes. */
    private static final long REPLY_BYTES = 2 << 20;

    private final Worker worker;
    private final Link link;
    private volatile long run;
    private volatile long stopped;
    private volatile RunningQuery query = new RunningQuery("", Cancellation.NONE);
    private PausedResults.@Nullable Result result;
    private BooleanSupplier isCrowded = () -> false;
    private volatile Duration ignoredFor = Duration.ZERO;

    WorkerSession(Worker worker, Link link) {
        this.worker = worker;
        this.link = link;
    }

    void serve() {
        try (link) {
            while (true) {
                answer(link.readChoice(Order.class));
                link.flush();
            }
        } catch (Link.Broken _) {
            finish();
        }
    }

    void stop(long id) {
        stopped = id;
        query.interruptIfUnwanted();
    }

    /** For the one thread that watches. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    void endIfDeaf(Duration sinceLastLook) {
        ignoredFor = stopped == run && query.stage() != Stage.READING ? ignoredFor.plus(sinceLastLook) : Duration.ZERO;
        if (ignoredFor.compareTo(DEAFNESS) > 0) {
            Worker.end("a query would not stop");
        }
    }

    private void answer(Order order) {
        try {
            switch (order) {
                case RUN_QUICK, RUN_HEAVY -> start(order);

                case NEXT -> next();
                case CLOSE -> {
                    finish();
                    link.writeChoice(Reply.CLOSED);
                }
            }
        } catch (Link.Broken e) {
            throw e;
        } catch (RunningQuery.Halted _) {
            finish();
            if (query.awaitVerdict()) {
                fail(Reply.FAILED, Failures.outOfRoom());
            } else {
                link.writeChoice(Reply.HALTED);
            }
        } catch (RuntimeException e) {
            PgException error =
                    e instanceof PgException known ? known : new PgException(SqlState.INTERNAL_ERROR, e.toString());
            fail(
                    error.state() == SqlState.OUT_OF_MEMORY && isCrowded.getAsBoolean() ? Reply.CROWDED : Reply.FAILED,
                    error);
        }
    }

    private RunningQuery begin(long id) {
        run = id;
        ignoredFor = Duration.ZERO;
        query = new RunningQuery("", () -> {
            if (stopped == id) {
                throw new PgException(SqlState.QUERY_CANCELED, "the node has stopped the query");
            }
        });
        worker.runs.put(id, this);
        return query;
    }

    private void start(Order lane) {
        long id = link.readLong();
        Tenant tenant = WorkerProtocol.readTenant(link);
        List<Long> estimates = link.readList(link::readLong);
        Job.Call call = WorkerProtocol.readCall(link);
        List<FedSource> sources = IntStream.range(0, estimates.size())
                .mapToObj(scan -> new FedSource(worker.node, id, scan, estimates.get(scan)))
                .toList();
        RunningQuery started = begin(id);
        boolean joinedOthers = worker.admission.running() > 0;
        long number = worker.starts.incrementAndGet();
        long began = System.nanoTime();
        isCrowded = () -> (joinedOthers || worker.starts.get() > number) && worker.memory.wasTightSince(began);
        worker.memory.reclaim();

        long bytesBefore = lane == Order.RUN_HEAVY ? worker.heavy.measure() : 0;
        Outcome outcome = lane == Order.RUN_QUICK
                ? worker.admission.trial(
                        Stage.QUICK, started, () -> LaneRun.whole(worker.quick, call, sources, started))
                : runHeavy(tenant, () -> LaneRun.start(worker.heavy, call, sources, started));
        switch (outcome) {
            case null -> {
                finish();
                worker.memory.reclaim();
                link.writeChoice(Reply.OUTGROWN);
            }
            case HeldRows rows -> {
                finish();
                describe(Reply.HELD, rows, rows.bytes());
                link.writeList(rows.batches(), batch -> BatchCodec.write(link, batch));
            }
            case Outcome.Streaming streaming -> {
                result = worker.paused.add(tenant, streaming, worker.heavy.measure() - bytesBefore);
                describe(Reply.STREAMING, streaming, streaming.bytesAhead());
            }
        }
    }

    private Outcome runHeavy(Tenant tenant, Supplier<Outcome> start) {
        while (true) {
            try {
                return worker.admission.turn(Stage.LONG, query, start);
            } catch (PgException e) {
                if (e.state() != SqlState.OUT_OF_MEMORY
                        || !worker.paused.makeRoomFor(tenant, worker.admission.isHeavyLaneIdle())) {
                    throw e;
                }
            }
        }
    }

    private void describe(Reply reply, Outcome outcome, long bytes) {
        link.writeChoice(reply)
                .writeList(outcome.types(), type -> WorkerProtocol.write(link, type))
                .writeLong(bytes);
    }

    private void next() {
        List<Batch> batches = worker.admission.turn(Stage.STREAMING, query, () -> {
            try {
                return Objects.requireNonNull(result, "The result has failed").read(WorkerSession::take);
            } catch (RuntimeException e) {
                // Within its turn, so that the guard sees what that frees.
                finish();
                throw e;
            }
        });
        link.writeChoice(Reply.BATCHES).writeList(batches, batch -> BatchCodec.write(link, batch));
    }

    private static List<Batch> take(Outcome.Streaming rows) {
        List<Batch> batches = new ArrayList<>();
        long bytes = 0;
        for (Batch batch; bytes < REPLY_BYTES && (batch = rows.next()) != null; ) {
            batches.add(batch);
            bytes += batch.columns().stream()
                    .mapToLong(ColumnVector::retainedBytes)
                    .sum();
        }
        return batches;
    }

    private void fail(Reply reply, PgException error) {
        finish();
        worker.memory.reclaim();
        WorkerProtocol.write(link.writeChoice(reply), error);
    }

    private void finish() {
        if (result != null) {
            result.close();
            result = null;
        }
        worker.runs.remove(run);
    }
}

package io.tidewater.engine.worker;

import com.google.common.base.Stopwatch;
import io.tidewater.engine.Job;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.engine.result.Outcome;
import io.tidewater.engine.worker.WorkerProtocol.Order;
import io.tidewater.engine.worker.WorkerProtocol.Reply;
import io.tidewater.pgsql.PgException;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The node's side of a query that its worker computes. Any call throws {@link Link.Broken} once the worker has gone. */
public final class WorkerRun implements Outcome.Streaming {
    /** See {@link Reply#CROWDED}. */
    static final class Crowded extends RuntimeException {
        private static final long serialVersionUID = 1;

        Crowded() {
            super(null, null, false, false);
        }
    }

    /** A client waits no longer for its query to stop. If that never does, it ends the worker in the end. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final WorkerProcess worker;
    private final RunningQuery query;
    private final Link link;
    private final ScanFeeds.Feed feed;
    private final Queue<Batch> received = new ArrayDeque<>();
    private List<DuckType> types = List.of();
    private long bytesAhead;
    private boolean open;
    private boolean inStep;

    private WorkerRun(WorkerProcess worker, Job.Call call, List<Scan> scans, RunningQuery query) {
        this.worker = worker;
        this.query = query;
        link = worker.borrowLink();
        feed = worker.feeds().add(call.query(), scans, query);
        query.useInterrupt(() -> worker.stop(feed.id()));
    }

    /** Null if the query has outgrown the quick lane. */
    static @Nullable Outcome start(
            WorkerProcess worker, Order lane, Job.Call call, List<Scan> scans, RunningQuery query) {
        var run = new WorkerRun(worker, call, scans, query);
        try {
            return run.begin(lane, call, scans);
        } finally {
            if (!run.open) {
                run.close();
            }
        }
    }

    @Override
    public List<DuckType> types() {
        return types;
    }

    @Override
    public long bytesAhead() {
        return bytesAhead;
    }

    @Override
    public long scanBytes() {
        return feed.heldBytes();
    }

    @Override
    public @Nullable Batch next() {
        if (received.isEmpty()) {
            send(Order.NEXT);
            receive();
            received.addAll(whole(() -> link.readList(() -> BatchCodec.read(link))));
        }
        return received.poll();
    }

    @Override
    public void close() {
        query.useInterrupt(null);
        feed.close();
        try {
            if (open && inStep) {
                send(Order.CLOSE);
                whole(this::receive);
            }
        } catch (Link.Broken | PgException _) {
            // Nothing is left to close, or the worker does so once it finds the link gone.
        } finally {
            worker.giveBack(link, inStep);
        }
    }

    private @Nullable Outcome begin(Order lane, Job.Call call, List<Scan> scans) {
        WorkerProtocol.write(link.writeChoice(lane).writeLong(feed.id()), query.tenant());
        link.writeList(scans, scan -> link.writeLong(scan.estimatedRows()));
        WorkerProtocol.write(link, call);
        Reply reply = receive();
        if (reply == Reply.OUTGROWN) {
            return whole(() -> null);
        }
        types = link.readList(() -> WorkerProtocol.readType(link));
        bytesAhead = link.readLong();
        open = reply == Reply.STREAMING;
        return whole(
                () -> open ? this : new HeldRows(types, link.readList(() -> BatchCodec.read(link)), (int) bytesAhead));
    }

    private void send(Order order) {
        inStep = false;
        link.writeChoice(order);
    }

    /** Reads the rest of a reply, after which the link can carry another order. */
    private <T extends @Nullable Object> T whole(Supplier<T> rest) {
        T read = rest.get();
        inStep = true;
        return read;
    }

    private Reply receive() {
        link.flush();
        // Only a session's own thread can see that its client has gone.
        var unwantedFor = Stopwatch.createUnstarted();
        link.awaitInput(() -> {
            query.interruptIfUnwanted();
            if (unwantedFor.elapsed().compareTo(PATIENCE) > 0) {
                query.checkClient();
            } else if (!unwantedFor.isRunning() && !query.isWanted()) {
                unwantedFor.start();
            }
        });
        Reply reply = link.readChoice(Reply.class);
        if (reply == Reply.FAILED || reply == Reply.CROWDED) {
            PgException error = whole(() -> WorkerProtocol.readError(link));
            feed.throwFailure();
            query.check();
            throw reply == Reply.CROWDED && !open ? new Crowded() : error;
        }
        if (reply == Reply.HALTED) {
            throw whole(RunningQuery.Halted::new);
        }
        return reply;
    }
}

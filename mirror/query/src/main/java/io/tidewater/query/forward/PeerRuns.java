package io.tidewater.query.forward;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Ascii;
import io.micrometer.core.instrument.Counter;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Delay;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Work;
import io.tidewater.base.peer.IncomingCall;
import io.tidewater.dialect.Relation;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.admission.Delays;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.result.Answer;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.follow.Database;
import io.tidewater.follow.Mirror;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.query.activity.Activity;
import io.tidewater.query.owner.OwnerReply;
import io.tidewater.query.owner.OwnerReply.Declined;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.plan.RunReport;
import io.tidewater.query.plan.RunScope;
import io.tidewater.query.route.Analysis;
import io.tidewater.query.route.Explanation;
import io.tidewater.query.route.Router;
import io.tidewater.query.system.SystemRows;
import io.tidewater.query.system.WantedRows;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The other end of a {@link Forwarder}. A run takes the same routes and turns as one of this node's sessions, and goes to no other owner. */
public final class PeerRuns {
    private static final Logger LOG = LoggerFactory.getLogger(PeerRuns.class);
    private static final int MOST_RESULT_BYTES = 2 << 20;

    /** It is the asking node that hedges sooner, unless the cluster is too busy for that. */
    private static final long CATCH_UP_NANOS = Duration.ofSeconds(1).toNanos();

    private static final class MovingOn extends RuntimeException {
        private static final long serialVersionUID = 1;

        MovingOn() {
            super(null, null, false, false);
        }
    }

    private final Mirror mirror;
    private final Router router;
    private final PeerPlans plans;
    private final Activity activity;
    private final Environment environment;
    private final String name;
    private final Counter runs;
    /** Nothing changes these, so threads can share them. */
    private final LoadingCache<Map<String, String>, SessionSettings> settings;

    public PeerRuns(NodeContext context, Mirror mirror, Router router, PeerPlans plans, Activity activity) {
        this.activity = activity;
        this.mirror = mirror;
        this.router = router;
        this.plans = plans;
        environment = context.environment();
        name = context.self().name();
        runs = context.metrics().counter("runs_for_peers", "Queries computed for other nodes.");
        settings = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(16)
                .build(changed -> new SessionSettings(Router.settings(context), changed));
    }

    public byte[] answer(IncomingCall call) {
        runs.increment();
        return answer(call, call.request(), this::compute);
    }

    /** For this node's share of a spread run. */
    public byte[] answerShare(IncomingCall call) {
        var request = new ByteInput("A peer's share", call.request());
        return answer(call, request.readSized(), query -> router.fold(query, request));
    }

    private byte[] answer(IncomingCall call, byte[] run, Function<BoundQuery, OwnerReply> work) {
        Cancellation caller = () -> {
            if (call.isCancelled()) {
                throw new PgException(SqlState.QUERY_CANCELED, "the asking node has given up");
            }
        };
        try {
            return QueryEngine.work(
                    caller, () -> reply(ForwardedRun.decode(run), caller, work).encode());
        } catch (MovingOn _) {
            return Declined.POSITION_PASSED.encode();
        } catch (RuntimeException e) {
            LOG.debug("A peer's run has failed", e);
            return (e instanceof PgException error && isForClient(error)
                            ? new OwnerReply.Failure(error)
                            : Declined.UNABLE)
                    .encode();
        }
    }

    /** The rows cause these, apart from the last. Work that is refused for overload would cost a node without its rows even more. */
    private static boolean isForClient(PgException error) {
        String code = error.code();
        return code.equals(error.state().code())
                && (code.startsWith("21") || code.startsWith("22") || error.state() == SqlState.INSUFFICIENT_RESOURCES);
    }

    private OwnerReply reply(ForwardedRun run, Cancellation caller, Function<BoundQuery, OwnerReply> work) {
        PeerPlans.Defined defined = plans.of(run).orElse(null);
        if (defined == null) {
            return Declined.UNKNOWN_PLAN;
        }
        var running = new RunningQuery(run.account(), run.traffic(), caller);
        running.mustEndWithin(run.nanosLeft());
        long start = environment.nanoTime();
        Delays.Watch watch = run.isWatched() ? running.watch() : null;
        long workedBefore = watch == null ? 0 : running.workNanosHere();
        Snapshot snapshot;
        try {
            snapshot = mirror.at(defined.database(), run.stamp(), caller.and(catchUpLimit()))
                    .orElse(null);
        } catch (ReadException _) {
            return Declined.UNAVAILABLE;
        }
        running.noteDelay(Delay.CATCHING_UP, environment.nanoTime() - start);
        QueryPlan plan = snapshot == null
                ? null
                : defined.at(snapshot, new RunningQuery(run.account(), run.traffic(), caller))
                        .orElse(null);
        if (snapshot == null || plan == null) {
            return Declined.UNABLE;
        }
        var scope = new Scope(run, defined.database(), snapshot);
        try {
            OwnerReply reply = running.bill().charge(() -> work.apply(bind(plan, defined, scope, running)));
            return watch == null
                    ? reply
                    : reply.after(
                            watch.end(running, environment.nanoTime() - start, running.workNanosHere() - workedBefore));
        } finally {
            activity.noteWorkForPeer(run.account().user(), defined.databaseName(), plan.form(), running.bill());
        }
    }

    private Cancellation catchUpLimit() {
        long start = environment.nanoTime();
        return () -> {
            if (environment.nanoTime() - start > CATCH_UP_NANOS) {
                throw new ReadException(ReadException.Reason.UNAVAILABLE, "this query node is behind its peer");
            }
        };
    }

    private static BoundQuery bind(QueryPlan plan, PeerPlans.Defined defined, Scope scope, RunningQuery running) {
        ForwardedRun run = scope.run;
        var query = new BoundQuery(plan, scope, run.inputs(), running);
        query.offerToPeers((_, whole) -> (whole ? defined.sentWith(run) : run).encode());
        if (run.isAnalyzed()) {
            query.reportTo(new RunReport());
        }
        return query;
    }

    private OwnerReply compute(BoundQuery query) {
        RunningQuery running = query.running();
        long before = running.workNanos();
        try (Answer answer = query.report().isPresent() ? analyze(query) : router.answer(query)) {
            List<Batch> batches = new ArrayList<>();
            long bytes = 0;
            for (Batch batch; (batch = answer.next()) != null; ) {
                batches.add(batch);
                for (ColumnVector column : batch.columns()) {
                    bytes += plainBytes(column);
                }
                if (bytes > MOST_RESULT_BYTES) {
                    return Declined.TOO_LARGE;
                }
            }
            Work.charge(2 * bytes);
            return new OwnerReply.Rows(
                    new HeldRows(answer.types(), batches, (int) bytes),
                    running.workNanos() - before,
                    running.hasProvedSmall(),
                    Delays.NONE);
        }
    }

    private Answer analyze(BoundQuery query) {
        return Analysis.asRows(Explanation.measured(query, router.analyze(query), Optional.of(name)))
                .open(() -> {});
    }

    /** With each row's string written out, however many share it here. */
    private static long plainBytes(ColumnVector column) {
        long bytes = (long) Long.BYTES * column.size();
        if (column instanceof BytesVector strings) {
            for (int row = 0; row < strings.size(); row++) {
                bytes += strings.isNull(row) ? 0 : strings.length(row);
            }
        }
        return bytes;
    }

    private final class Scope implements RunScope {
        private final ForwardedRun run;
        private final Database database;
        private final Snapshot snapshot;
        private final SessionSettings session;
        private final Map<Relation.Table, SystemRows> supplied = new HashMap<>();

        Scope(ForwardedRun run, Database database, Snapshot snapshot) {
            this.run = run;
            this.database = database;
            this.snapshot = snapshot;
            session = settings.get(run.settings());
        }

        @Override
        public String database() {
            return Ascii.toLowerCase(database.name());
        }

        @Override
        public Snapshot snapshot() {
            return snapshot;
        }

        @Override
        public boolean isOwner() {
            return run.account().user().equals(ClusterConfig.OWNER);
        }

        @Override
        public Snapshot snapshotIfRead() {
            return snapshot;
        }

        @Override
        public void moveOn() {
            if (run.mayMove()) {
                throw new MovingOn();
            }
        }

        @Override
        public SessionSettings settings() {
            return session;
        }

        @Override
        public long maxJavaRows() {
            return router.maxJavaRows();
        }

        @Override
        public SystemRows rowsOf(Relation.Table table, WantedRows wanted) {
            return requireNonNull(supplied.get(table), "Only the asking node can read a system table");
        }

        @Override
        public void supply(Relation.Table table, SystemRows rows) {
            supplied.put(table, rows);
        }
    }
}

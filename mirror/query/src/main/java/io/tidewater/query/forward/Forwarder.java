package io.tidewater.query.forward;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.MapMaker;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.micrometer.core.instrument.Counter;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.dialect.Execution;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.admission.Delays;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.admission.Traffic;
import io.tidewater.engine.result.Answer;
import io.tidewater.pgsql.settings.SettingDefinition;
import io.tidewater.query.owner.Division;
import io.tidewater.query.owner.OwnerCalls;
import io.tidewater.query.owner.OwnerReply;
import io.tidewater.query.owner.OwnerReply.Declined;
import io.tidewater.query.owner.Owners;
import io.tidewater.query.owner.TenantHash;
import io.tidewater.query.owner.ThisNode;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.DataErrors;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.plan.RunScope;
import io.tidewater.query.route.JavaRuns;
import io.tidewater.query.route.MaintainedAnswers;
import io.tidewater.query.route.Router;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Passes a tenant's run to its owner. This node has by then chosen the position, checked the rights and bound the values, and it
 * still confirms the position and sends the rows. So a session cannot tell where its rows were computed.
 */
public final class Forwarder {
    /** A longer request would hold up the others on its connection. */
    private static final int MOST_CHARACTERS = 256 << 10;

    private record Destination(TenantHash tenant, QueryPeer owner, RunInputs inputs) {}

    /** @param told the nodes that have been sent its definition */
    private record SentPlan(HashCode digest, Set<QueryPeer> told) {}

    private record RunKind(int sql, int sizeKey) {
        static RunKind of(BoundQuery query) {
            return new RunKind(query.plan().sql().hashCode(), query.sizeKey());
        }
    }

    private final QueryPeers peers;
    private final ThisNode self;
    private final Division division;
    private final Owners owners;
    private final OwnerCalls calls;
    private final QueryEngine engine;
    private final MaintainedAnswers maintained;
    private final List<SettingDefinition> routeSettings;
    private final Counter answered;
    private final Counter declined;
    private final Map<QueryPlan, SentPlan> sent = new MapMaker().weakKeys().makeMap();
    private final Cache<RunKind, Boolean> largeResults = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(4096)
            .expireAfterWrite(Duration.ofMinutes(10))
            .build();

    public Forwarder(
            NodeContext context,
            QueryPeers peers,
            ThisNode self,
            Owners owners,
            Division division,
            QueryEngine engine,
            MaintainedAnswers maintained) {
        this.peers = peers;
        this.self = self;
        this.division = division;
        this.engine = engine;
        this.maintained = maintained;
        this.owners = owners;
        calls = new OwnerCalls(
                owners,
                context.get(Settings.QUERY_OVERLOAD_WAIT).dividedBy(2),
                context.environment(),
                context.metrics());
        routeSettings = Router.settings(context);
        answered = context.metrics().counter("owner_answers", "Queries that an owner answered for this node.");
        declined = context.metrics().counter("owner_declines", "Queries that an owner left to this node.");
    }

    /** What a run must be bound with if it is to be passed on. */
    public Execution noting(Execution session) {
        return peers.connected().isEmpty() ? session : new RunInputs(session);
    }

    /** Lets other nodes take part in it, if they can. */
    public void offerToPeers(SessionRun run) {
        BoundQuery query = run.query();
        inputsOf(query)
                .filter(inputs -> fitsRequest(inputs, query))
                .ifPresent(inputs -> query.offerToPeers((node, whole) -> request(run, inputs, node, whole)));
    }

    /** Empty if this node is to compute it. */
    public Optional<Answer> answer(SessionRun run) {
        BoundQuery query = run.query();
        offerToPeers(run);
        Destination to = destinationOf(query).orElse(null);
        if (to == null || to.owner.equals(self) || goesToShapeHere(query)) {
            return Optional.empty();
        }
        return fitsMessages(to, query) ? ask(to, run) : Optional.empty();
    }

    /** For EXPLAIN. Empty also where it would tell of hidden rows. */
    public Optional<String> ownerOf(BoundQuery query) {
        if (query.plan().translation().hidesRows() && division.looksUpTenant(query.requests())) {
            return Optional.empty();
        }
        return destinationOf(query).map(to -> to.owner.name() + (to.owner.equals(self) ? ", this node" : ""));
    }

    /** Empty if only this node can compute it. */
    private static Optional<RunInputs> inputsOf(BoundQuery query) {
        return query.execution() instanceof RunInputs inputs && !inputs.hasActed() && query.isRepeatableElsewhere()
                ? Optional.of(inputs)
                : Optional.empty();
    }

    private Optional<Destination> destinationOf(BoundQuery query) {
        return inputsOf(query)
                .filter(_ -> division.isInForce())
                .flatMap(inputs -> division.tenantOf(query.requests(), query.scope()::snapshot, query.running())
                        .map(tenant -> new Destination(tenant, owners.first(tenant), inputs)));
    }

    /** A small run would pass the shape by, and load its tenant. */
    private boolean goesToShapeHere(BoundQuery query) {
        return maintained.hasAnswer(query)
                && (JavaRuns.compiled(query).isEmpty() || !query.plan().sizes().isLikelySmall(query.sizeKey()));
    }

    private static boolean fitsRequest(RunInputs inputs, BoundQuery query) {
        return query.plan().sql().length() + inputs.characters() <= MOST_CHARACTERS;
    }

    private boolean fitsMessages(Destination to, BoundQuery query) {
        return fitsRequest(to.inputs, query)
                && (largeResults.estimatedSize() == 0 || largeResults.getIfPresent(RunKind.of(query)) == null);
    }

    private Optional<Answer> ask(Destination to, SessionRun run) {
        RunningQuery running = run.query().running();
        if (running.traffic() == Traffic.POOLED && owners.isStalled(to.owner)) {
            throw engine.refusal();
        }
        OwnerCalls.Request request = (node, whole) -> request(run, to.inputs, node, whole);
        OwnerReply reply = running.whileForwarded(() -> calls.ask(to.owner, to.tenant, request, running));
        return switch (reply) {
            case OwnerReply.Rows(var rows, long workNanos, boolean small, Delays delays) -> {
                answered.increment();
                running.noteWorkOfOwner(workNanos, small);
                running.noteDelaysOfOwner(delays);
                yield Optional.of(engine.open(rows, running));
            }
            case OwnerReply.Folded _ -> throw new IllegalStateException("An owner has sent a state");

            case OwnerReply.Failure(var error) ->
                throw DataErrors.judged(error, run.query().plan());
            case Declined reason -> {
                if (reason == Declined.POSITION_PASSED) {
                    run.query().scope().moveOn();
                } else if (reason == Declined.TOO_LARGE) {
                    largeResults.put(RunKind.of(run.query()), true);
                }
                declined.increment();
                yield Optional.empty();
            }
        };
    }

    private byte[] request(SessionRun run, RunInputs inputs, QueryPeer node, boolean whole) {
        BoundQuery query = run.query();
        SentPlan plan = sent.computeIfAbsent(
                query.plan(),
                _ -> new SentPlan(
                        Hashing.sha256().hashString(run.definition(), UTF_8),
                        Collections.newSetFromMap(
                                new MapMaker().concurrencyLevel(1).weakKeys().makeMap())));
        boolean isNew = !plan.told.contains(node) && plan.told.add(node);
        return new ForwardedRun(
                        plan.digest,
                        isNew || whole ? Optional.of(run.definition()) : Optional.empty(),
                        whole ? Optional.of(run.meaning().rights().access().attributes()) : Optional.empty(),
                        query.scope().snapshot().stamp(),
                        run.mayMove(),
                        query.running().tenant(),
                        query.running().traffic(),
                        query.running().nanosLeft(),
                        query.running().isWatched(),
                        query.report().isPresent(),
                        changedRouteSettings(query.scope()),
                        inputs)
                .encode();
    }

    private Map<String, String> changedRouteSettings(RunScope scope) {
        Map<String, String> changed = new HashMap<>();
        for (SettingDefinition setting : routeSettings) {
            String value = scope.settings().get(setting.name());
            if (!value.equals(setting.defaultValue())) {
                changed.put(setting.name(), value);
            }
        }
        return changed;
    }
}

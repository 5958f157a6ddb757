package io.tidewater.query.spread;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Counter;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import io.tidewater.base.peer.CallKind;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.engine.Failures;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.query.owner.OwnerReply;
import io.tidewater.query.owner.OwnerReply.Declined;
import io.tidewater.query.owner.Relief;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.plan.RunReport;
import io.tidewater.query.plan.RunSizes;
import io.tidewater.query.route.JavaRuns;
import io.tidewater.query.spread.Rounds.Round;
import io.tidewater.query.spread.SpreadRun.Ending;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.share.ScanSizes;
import io.tidewater.table.codec.ByteInput;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which runs all query nodes compute together, and computes this node's shares of its peers' runs.
 *
 * <p>It goes by {@link ScanSizes}, since opening a large run's scans here would read what the others are dealt. Those guesses know
 * only the usual ways to name a tenant. So where a plan's runs have been small, it opens the scans first after all.
 */
public final class Spreading {
    public static final CallKind SHARE = new CallKind(19, CallKind.Traffic.BULK);

    private static final Logger LOG = LoggerFactory.getLogger(Spreading.class);
    private static final Duration MISTAKES_LAST = Duration.ofMinutes(5);
    private static final int MOST_REMEMBERED = 4096;

    /**
     * The others would first have to fetch a tenant that this node keeps, so its run must be so many times as large, for each thread that
     * it would get here.
     */
    private static final int KEPT_FACTOR = 32;

    /** The classes of SQLSTATE that the whole query would meet too: a shutdown, the store and old snapshots. */
    private static final Set<String> FINAL_ERRORS = Set.of("57", "58", "72");

    /** The runs of one plan that have about the same size. It keeps no plan alive, and a mix-up costs only time. */
    private record Runs(int plan, int sizeKey) {
        Runs(BoundQuery query) {
            this(System.identityHashCode(query.plan()), query.sizeKey());
        }
    }

    private record Choice(Divisible plan, ScanSizes sizes, Map<String, QueryPeer> working, List<Round> rounds) {}

    final QueryEngine engine;
    final Environment environment;
    final Crew crew;
    private final Relief relief;
    private final long leastRows;
    private final Counter spread;
    private final Counter parts;
    private final Counter handedOver;

    private final LoadingCache<QueryPlan, Optional<Divisible>> plans =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(Divisible::of);
    private final Cache<Runs, Boolean> betterWhole = recent();

    /** By the plans' identity hashes. */
    private final Cache<Integer, Boolean> misjudged = recent();

    public Spreading(NodeContext context, QueryEngine engine, QueryPeers peers, Relief relief) {
        this.relief = relief;
        this.engine = engine;
        environment = context.environment();
        crew = new Crew(context.self().name(), peers, environment::nanoTime);
        leastRows = context.get(Settings.QUERY_SPREAD_ROWS);
        spread = context.metrics().counter("spread_queries", "Queries that this node spread.");
        parts = context.metrics().counter("spread_parts", "Shares of spread queries computed here.");
        handedOver = context.metrics().counter("spread_handovers", "Attempts to spread that were given up.");
    }

    private static <K> Cache<K, Boolean> recent() {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(MOST_REMEMBERED)
                .expireAfterWrite(MISTAKES_LAST)
                .build();
    }

    /** Whether it would be spread without a look at its scans, which should then stay closed. */
    public boolean isSurelyLarge(BoundQuery query) {
        return choose(query, false, true).isPresent();
    }

    /** Null if it is to run whole, which also shows whether it would ever have come to a row that a share has failed on. */
    public @Nullable HeldRows answer(BoundQuery query) {
        Choice choice = choose(query, true, query.forPeers().isPresent()).orElse(null);
        if (choice == null) {
            return null;
        }
        Ending ending;
        try {
            ending = new SpreadRun(this, choice.plan, query, choice.sizes, choice.working).run(choice.rounds);
        } catch (PgException e) {
            query.running().check();
            if (e.state() == SqlState.INSUFFICIENT_RESOURCES
                    || FINAL_ERRORS.contains(e.code().substring(0, 2))) {
                throw e;
            }

            ending = new Ending.GivenUp(false);
        }
        return switch (ending) {
            case Ending.Answered(HeldRows rows, boolean wasNeedless) -> {
                spread.increment();
                if (wasNeedless && leastRows > 0 && !choice.working.isEmpty()) {
                    betterWhole.put(new Runs(query), true);
                    misjudged.put(System.identityHashCode(query.plan()), true);
                } else {
                    query.plan().sizes().note(query.sizeKey(), RunSizes.Size.MIDDLING);
                }
                yield rows;
            }
            case Ending.GivenUp(boolean wouldRecur) -> {
                handedOver.increment();
                query.report().ifPresent(RunReport::forget);
                if (wouldRecur) {
                    betterWhole.put(new Runs(query), true);
                }
                yield null;
            }
        };
    }

    /** What EXPLAIN says, if it would be spread. */
    public Optional<String> describe(BoundQuery query) {
        return choose(query, true, true)
                .map(choice -> "Java, %s by key ranges of %s"
                        .formatted(
                                choice.working.isEmpty()
                                        ? "in stints"
                                        : "spread over %d query nodes".formatted(1 + choice.working.size()),
                                choice.rounds.stream()
                                        .flatMap(round -> choice.plan.tablesOf(round.division()))
                                        .distinct()
                                        .sorted()
                                        .collect(Collectors.joining(", "))));
    }

    /** Of a peer's run, which has been bound and settled here. */
    public OwnerReply fold(BoundQuery query, ByteInput request) {
        Share share = Share.readFrom(request);
        return plans.get(query.plan())
                .filter(plan -> plan.fingerprint() == share.plan())
                .map(plan -> fold(plan, query, share))
                .orElse(Declined.UNABLE);
    }

    OwnerReply fold(Divisible plan, BoundQuery query, Share share) {
        try {
            OwnerReply reply = new ShareRun(engine, plan, query).fold(share);
            parts.increment();
            return reply;
        } catch (RuntimeException e) {
            query.running().check();
            if (!(e instanceof PgException error) || error.state() == SqlState.INTERNAL_ERROR) {
                LOG.warn("A share of a query has failed", e);
                return Declined.UNABLE;
            }
            throw e;
        }
    }

    private Optional<Choice> choose(BoundQuery query, boolean mayOpenScans, boolean withPeers) {
        if (JavaRuns.compiled(query).isEmpty() || !Divisible.mayBe(query.plan())) {
            return Optional.empty();
        }
        try {
            ScanSizes sizes = query.scope()
                    .snapshot()
                    .sizes(query.requests(), query.running())
                    .orElse(null);
            Divisible plan = sizes == null || 2 * sizes.mostRows() < leastRows
                    ? null
                    : plans.get(query.plan()).orElse(null);
            if (sizes == null || plan == null) {
                return Optional.empty();
            }
            boolean isDoubted = leastRows > 0
                    && sizes.tenantShare().isEmpty()
                    && (query.plan().sizes().areMostKeysSmall()
                            || misjudged.getIfPresent(System.identityHashCode(query.plan())) != null);
            if ((isDoubted && !mayOpenScans) || betterWhole.getIfPresent(new Runs(query)) != null) {
                return Optional.empty();
            }
            Map<String, QueryPeer> working = withPeers
                    ? Map.copyOf(Maps.filterValues(crew.working(), peer -> !relief.isFarBehind(peer)))
                    : Map.of();
            List<Round> rounds = Rounds.choose(plan, sizes, 1 + working.size(), leastRows);
            if (!rounds.isEmpty()
                    && !working.isEmpty()
                    && rounds.stream()
                            .allMatch(round -> round.divided() / KEPT_FACTOR / engine.threadsForLarge() < leastRows)
                    && sizes.isTenantKept()) {
                working = Map.of();
                rounds = Rounds.choose(plan, sizes, 1, leastRows);
            }
            return rounds.isEmpty() || sizes.awaitIndex() || (isDoubted && !provesLarge(query))
                    ? Optional.empty()
                    : Optional.of(new Choice(plan, sizes, working, rounds));
        } catch (ReadException e) {
            throw Failures.of(e);
        }
    }

    private boolean provesLarge(BoundQuery query) {
        List<Scan> scans = engine.inJava(query.running(), query::scans);
        return scans == null
                || (scans.stream().noneMatch(Scan::awaitsIndex)
                        && (scans.stream().anyMatch(Scan::sweeps)
                                || scans.stream().mapToLong(Scan::estimatedRows).sum() >= leastRows));
    }
}

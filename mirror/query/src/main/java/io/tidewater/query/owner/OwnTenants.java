package io.tidewater.query.owner;

import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.NodeContext;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.base.peer.Standing;
import io.tidewater.base.peer.Standing.Duty;
import io.tidewater.scan.slice.Tenants;
import io.tidewater.scan.snapshot.Snapshot;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a node hold its tenants over its life: it takes them over, then loads those that nobody has asked for yet, and at last hands them over. */
public final class OwnTenants implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OwnTenants.class);
    private static final Duration PAUSE = Duration.ofMillis(250);

    /** For each pause, so that the heirs have half a minute to load what they lack. */
    private static final int SHARE_GIVEN_UP = Standing.WHOLE_SHARE / 128;

    /**
     * What the node is doing just now.
     *
     * @param hasQueue whether tenants' queries wait for a place
     * @param largeWork about the cores that heavy queries and shapes take
     */
    public record Load(BooleanSupplier hasQueue, BooleanSupplier servesDashboards, DoubleSupplier largeWork) {}

    private final ThisNode self;
    private final QueryPeers peers;
    private final Division division;
    private final Supplier<Optional<Snapshot>> latest;
    private final Environment environment;
    private final TenantLoads loads;
    private final Handovers handovers;
    private final Preloader preloader;
    private final Reserve reserve;
    private volatile boolean closed;

    public OwnTenants(
            NodeContext context,
            ThisNode self,
            QueryPeers peers,
            Division division,
            Supplier<Optional<Snapshot>> latest) {
        this.self = self;
        this.peers = peers;
        this.division = division;
        this.latest = latest;
        environment = context.environment();
        loads = new TenantLoads(
                column -> latest.get()
                        .map(now -> now.tenants(column.table(), column.column()))
                        .orElse(Tenants.NONE),
                context.metrics());
        handovers = new Handovers(
                self, peers, () -> division.columns().map(TenantColumns::all).orElse(Set.of()), loads, environment);
        preloader = new Preloader(self.name(), loads, environment);
        context.metrics().watch("tenant_share", () -> (double) self.standing().share() / Standing.WHOLE_SHARE);
        reserve = Reserve.of(context);
        context.metrics().watch("analysis_node", () -> self.standing().duty() == Duty.ANALYSES ? 1 : 0);
        context.metrics().watch(Gauges.TENANTS_TO_LOAD, preloader::tenantsLeft);
    }

    /** The node owns no tenant from now until it can answer. */
    public void start(BooleanSupplier canAnswer, Load load) {
        self.takeShare(0);
        Thread.ofPlatform().name("choose-duty").daemon().start(() -> {
            while (!closed) {
                self.takeDuty(dutyUnder(load));
                environment.sleep(PAUSE);
            }
        });
        Thread.ofPlatform().name("hold-own-tenants").daemon().start(() -> {
            while (!closed) {
                if (!canAnswer.getAsBoolean() || !step(load.hasQueue.getAsBoolean())) {
                    environment.sleep(PAUSE);
                }
            }
        });
    }

    private Duty dutyUnder(Load load) {
        if (reserve.step(
                peers.connected(),
                division.busiestColumn().isPresent(),
                load.largeWork.getAsDouble(),
                environment.nanoTime())) {
            return Duty.ANALYSES;
        }
        return load.servesDashboards.getAsBoolean()
                        && peers.connected().stream().anyMatch(Reserve::isAside)
                ? Duty.DASHBOARDS
                : Duty.ANY;
    }

    /** Its tenants go a few at a time, and then their room. */
    private void giveUp() {
        int share = self.standing().share();
        if (share == Standing.WHOLE_SHARE) {
            LOG.info("This node gives up its tenants, and takes the large queries of all.");
            preloader.forget();
            handovers.handOver();
        }
        self.takeShare(Math.max(0, share - SHARE_GIVEN_UP));
        if (share > 0 && share <= SHARE_GIVEN_UP) {
            division.columns().stream()
                    .flatMap(columns -> columns.all().stream())
                    .forEach(column -> loads.of(column).dropAll());
        }
    }

    /** Returns whether there is more to do at once. */
    private boolean step(boolean hasQueue) {
        try {
            if (self.standing().duty() == Duty.ANALYSES) {
                giveUp();
                return false;
            } else if (self.standing().share() < Standing.WHOLE_SHARE) {
                handovers.takeOver();
            }
            return division.busiestColumn()
                    .filter(column -> preloader.step(
                            column,
                            self.withServing(peers),
                            latest.get().map(BuiltIndex::allIn).orElse(Set.of()),
                            hasQueue))
                    .isPresent();
        } catch (RuntimeException e) {
            LOG.debug("Cannot load tenants ahead, so their queries will", e);
            return false;
        }
    }

    /** For a node that still answers. */
    @Override
    public void close() {
        closed = true;
        loads.close();
        handovers.handOver();
    }
}

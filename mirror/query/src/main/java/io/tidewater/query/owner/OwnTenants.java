package io.tidewater.query.owner;

import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.base.peer.Standing;
import io.tidewater.base.peer.Standing.Duty;
import io.tidewater.scan.index.BucketRanks;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a node which buckets of tenants to keep the pages of, and has it take them over once it does. Nothing is handed over when it
 * stops: the nodes that come second for its buckets keep their small tenants anyway, and fetch the rest as soon as it has gone.
 */
public final class OwnTenants implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OwnTenants.class);
    private static final Duration PAUSE = Duration.ofMillis(250);
    /** A node whose disk keeps nothing does its share all the same. */
    private static final Duration LONGEST_TAKEOVER = Duration.ofMinutes(3);

    /** For each pause. */
    private static final int SHARE_TAKEN = Standing.WHOLE_SHARE / 4;

    /** The same, so that the heirs have half a minute to fetch what they lack. */
    private static final int SHARE_GIVEN_UP = Standing.WHOLE_SHARE / 128;

    /**
     * What the node is doing just now.
     *
     * @param largeWork about the cores that heavy queries and shapes take
     */
    public record Load(BooleanSupplier servesDashboards, DoubleSupplier largeWork) {}

    private record Rivalry(Claims claims, List<String> serving) {}

    private final ThisNode self;
    private final QueryPeers peers;
    private final Owners owners;
    private final Division division;
    private final Function<BucketRanks, OptionalLong> own;
    private final Environment environment;
    private final Reserve reserve;
    private @Nullable Rivalry rivalry;
    private BucketRanks amongRivals = BucketRanks.ALL;
    private long unableNanos;
    private volatile boolean closed;

    /** @param own see {@link io.tidewater.follow.Mirror#own} */
    public OwnTenants(
            NodeContext context,
            ThisNode self,
            QueryPeers peers,
            Owners owners,
            Division division,
            Function<BucketRanks, OptionalLong> own) {
        this.self = self;
        this.peers = peers;
        this.owners = owners;
        this.division = division;
        this.own = own;
        environment = context.environment();
        reserve = Reserve.of(context);
        context.metrics().watch("tenant_share", () -> (double) self.standing().share() / Standing.WHOLE_SHARE);
        context.metrics().watch("analysis_node", () -> self.standing().duty() == Duty.ANALYSES ? 1 : 0);
    }

    /** The node owns no tenant from now until it can answer. */
    public void start(BooleanSupplier canAnswer, Load load) {
        self.takeShare(0);
        unableNanos = environment.nanoTime();
        Thread.ofPlatform().name("own-tenants").daemon().start(() -> {
            while (!closed) {
                self.takeDuty(dutyUnder(load));
                step(canAnswer.getAsBoolean());
                environment.sleep(PAUSE);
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

    void step(boolean canAnswer) {
        int share = self.standing().share();
        long now = environment.nanoTime();
        if (self.standing().duty() == Duty.ANALYSES) {
            giveUp(share);
            unableNanos = now;
            return;
        }
        boolean hasPages = own.apply(ranks()).equals(OptionalLong.of(0));
        if (!canAnswer) {
            unableNanos = now;
        } else if (share > 0 || hasPages || now - unableNanos >= LONGEST_TAKEOVER.toNanos()) {
            self.takeShare(Math.min(Standing.WHOLE_SHARE, share + SHARE_TAKEN));
        }
    }

    /** Its tenants go a few at a time, and then their room. */
    private void giveUp(int share) {
        if (share == Standing.WHOLE_SHARE) {
            LOG.info("This node gives up its tenants, and takes the large queries of all.");
        }
        self.takeShare(Math.max(0, share - SHARE_GIVEN_UP));
        if (share == 0) {
            var _ = own.apply(BucketRanks.NONE);
        }
    }

    private BucketRanks ranks() {
        if (!division.isInForce()) {
            return BucketRanks.ALL;
        }
        var now = new Rivalry(owners.claims(), self.withServing(peers));
        if (!now.equals(rivalry)) {
            rivalry = now;
            amongRivals = now.claims.ranksOf(self.name(), now.serving);
        }
        return amongRivals;
    }

    @Override
    public void close() {
        closed = true;
    }
}

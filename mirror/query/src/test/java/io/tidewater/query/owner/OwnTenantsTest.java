package io.tidewater.query.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.base.peer.Standing;
import io.tidewater.follow.Database;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.follow.TenantHistory;
import io.tidewater.scan.index.BucketRanks;
import io.tidewater.testkit.SeededEnvironment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which buckets a starting node fetches, and when it takes their tenants over. */
class OwnTenantsTest {
    private final SeededEnvironment clock = new SeededEnvironment(1);
    private final List<ScriptedPeer> others = new ArrayList<>(List.of(new ScriptedPeer(2), new ScriptedPeer(3)));
    private final QueryPeers peers = ScriptedPeer.asPeers(others);
    private final ThisNode self = new ThisNode("query-1", _ -> new byte[0], () -> this.queued, Thread::new, peers);
    private final MirrorFollower mirror = new TenantHistory(new Random(1)).follower();
    private OwnTenants tenants;
    private boolean arePeersBusy;
    private int queued;
    private BucketRanks kept = BucketRanks.NONE;
    private OptionalLong lackingBytes = OptionalLong.empty();

    @BeforeEach
    void start(@TempDir Path dir) {
        var spec = new NodeSpec(self.name(), Role.QUERY, "127.0.0.1", 0, dir);
        var config = ClusterConfig.generate(List.of(spec), Map.of("query.divide_tenants", "always"));
        var context = new NodeContext(config, spec, false, clock);
        var division = new Division(context, () -> mirror.latest(Database.LIVE));
        tenants = new OwnTenants(
                context,
                self,
                peers,
                new Owners(self, peers, new Relief(peers, clock::nanoTime), clock),
                division,
                ranks -> {
                    kept = ranks;
                    return lackingBytes;
                });
        self.takeShare(0);
        tenants.step(false, false);
    }

    @AfterEach
    void stop() {
        self.close();
        mirror.close();
    }

    @Test
    void itTakesNoTenantUntilItLacksNoPages() {
        assertThat(shareAfter(Duration.ofMinutes(1))).isZero();
        lackingBytes = OptionalLong.of(1);
        assertThat(shareAfter(Duration.ofMinutes(1))).isZero();

        lackingBytes = OptionalLong.of(0);

        assertThat(shareAfter(Duration.ofSeconds(1))).isStrictlyBetween(0, Standing.WHOLE_SHARE);
        lackingBytes = OptionalLong.of(1);
        assertThat(shareAfter(Duration.ofSeconds(5))).isEqualTo(Standing.WHOLE_SHARE);
    }

    @Test
    void amongBusyNodesItTakesItsTenantsSlowlyAndMoreSoWithAQueue() {
        lackingBytes = OptionalLong.of(0);
        arePeersBusy = true;
        assertThat(shareAfter(Duration.ofSeconds(8))).isEqualTo(Standing.WHOLE_SHARE / 4);

        queued = 100;
        var _ = self.announce(true);
        assertThat(shareAfter(Duration.ofSeconds(8))).isEqualTo(Standing.WHOLE_SHARE / 4 + Standing.WHOLE_SHARE / 32);
        assertThat(shareAfter(Duration.ofSeconds(200))).isEqualTo(Standing.WHOLE_SHARE);
    }

    @Test
    void aNodeThatNeverGetsItsPagesTakesItsShareAfterThreeMinutes() {
        lackingBytes = OptionalLong.of(1);

        assertThat(shareAfter(Duration.ofSeconds(179))).isZero();
        assertThat(shareAfter(Duration.ofSeconds(5))).isEqualTo(Standing.WHOLE_SHARE);
    }

    @Test
    void nodesThatHaveAllStartedEmptyTakeOverTogether() {
        lackingBytes = OptionalLong.of(1);
        others.forEach(peer -> peer.standing = new Standing(true, 0, 0));
        assertThat(shareAfter(Duration.ofSeconds(30))).isZero();

        others.getFirst().standing = Standing.WHOLE;

        assertThat(shareAfter(Duration.ofSeconds(1))).isPositive();
    }

    @Test
    void itKeepsItsOwnBucketsAndThoseOfANodeThatHasBeenGoneForAMinute() {
        var claims = new Claims(Set.of("query-1", "query-2", "query-3"));
        BucketRanks amongAll = claims.ranksOf("query-1", List.of("query-1", "query-2", "query-3"));
        assertThat(kept).isEqualTo(amongAll);

        others.getLast().standing = Standing.ABSENT;
        var _ = shareAfter(Duration.ofSeconds(59));
        assertThat(kept)
                .isEqualTo(amongAll.standingIn(claims.ranksOf("query-1", List.of("query-1", "query-2"))))
                .isNotIn(amongAll, claims.ranksOf("query-1", List.of("query-1", "query-2")));
        var _ = shareAfter(Duration.ofSeconds(1));

        assertThat(kept)
                .isEqualTo(claims.ranksOf("query-1", List.of("query-1", "query-2")))
                .isNotEqualTo(amongAll);
    }

    @Test
    void aNodeThatIsBackInTimeKeepsItsBucketsWhileItWarmsUp() {
        var claims = new Claims(Set.of("query-1", "query-2", "query-3"));
        BucketRanks withoutIt = claims.ranksOf("query-1", List.of("query-1", "query-2"));
        ScriptedPeer restarted = others.removeLast();
        var _ = shareAfter(Duration.ofSeconds(30));
        restarted.standing = Standing.ABSENT;
        others.add(restarted);

        var _ = shareAfter(Duration.ofSeconds(59));
        assertThat(kept).isNotEqualTo(withoutIt);
        var _ = shareAfter(Duration.ofSeconds(1));
        assertThat(kept).isEqualTo(withoutIt);
    }

    private int shareAfter(Duration time) {
        for (long second = 0; second < time.toSeconds(); second++) {
            clock.sleep(Duration.ofSeconds(1));
            tenants.step(true, arePeersBusy);
        }
        return self.standing().share();
    }
}

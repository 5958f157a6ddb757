package io.tidewater.query.owner;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.peer.QueryPeer.Health;
import io.tidewater.base.peer.Standing;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReserveTest {
    private static final Standing ASIDE = new Standing(true, 0, 0, Standing.Duty.ANALYSES);
    private static final List<String> NODES =
            IntStream.rangeClosed(1, 8).mapToObj(node -> "query-" + node).toList();

    private final List<ScriptedPeer> peers =
            IntStream.rangeClosed(1, 7).mapToObj(ScriptedPeer::new).toList();
    private Reserve reserve = new Reserve("query-8", NODES, 2, 0);
    private long seconds;

    @Test
    void onlyLastingLargeWorkBesideTenantsSetsANodeAside() {
        assertThat(isAsideAfter(10, true, 1)).isFalse();
        assertThat(isAsideAfter(300, true, 0.3)).isFalse();
        assertThat(isAsideAfter(300, false, 1)).isFalse();
        assertThat(isAsideAfter(1, true, 1)).isTrue();
    }

    @Test
    void aPauseIsNoLastingWork() {
        seconds += 60;
        assertThat(isAsideAfter(1, true, 1)).isFalse();
    }

    @Test
    void theFirstNodesOfTheFileAlwaysKeepTheirTenants() {
        reserve = new Reserve("query-6", NODES, 2, 0);
        peers.getLast().standing = ASIDE;
        assertThat(isAsideAfter(300, true, 4)).isFalse();
        reserve = new Reserve("query-1", NODES, 8, SECONDS.toNanos(seconds));
        assertThat(isAsideAfter(300, true, 4)).isFalse();
    }

    @Test
    void itFollowsAnotherButNotAgainRightAfterItHasBeenIdle() {
        peers.getLast().standing = ASIDE;
        assertThat(isAsideAfter(1, false, 0)).isTrue();
        assertThat(isAsideAfter(590, false, 0)).isTrue();
        assertThat(isAsideAfter(20, false, 0)).isFalse();
        assertThat(isAsideAfter(500, false, 0)).isFalse();
    }

    @Test
    void itOutlastsOneMissingOwnerButReturnsForTwo() {
        peers.get(0).standing = Standing.ABSENT;
        assertThat(isAsideAfter(60, true, 1)).isTrue();
        peers.get(1).health = Health.SILENT;
        assertThat(isAsideAfter(1, true, 1)).isTrue();
        assertThat(isAsideAfter(3, true, 1)).isFalse();
        assertThat(isAsideAfter(60, true, 1)).isFalse();
        peers.get(1).health = Health.PROMPT;
        assertThat(isAsideAfter(1, true, 1)).isTrue();
    }

    private boolean isAsideAfter(int duration, boolean hasTenants, double largeWork) {
        boolean isAside = false;
        for (int second = 0; second < duration; second++) {
            isAside = reserve.step(List.copyOf(peers), hasTenants, largeWork, SECONDS.toNanos(++seconds));
        }
        return isAside;
    }
}

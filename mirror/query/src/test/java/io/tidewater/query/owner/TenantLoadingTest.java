package io.tidewater.query.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Json;
import io.tidewater.base.Metrics;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.base.peer.Standing;
import io.tidewater.query.owner.TenantColumns.ColumnId;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.slice.Tenants;
import io.tidewater.table.schema.Value;
import io.tidewater.testkit.SeededEnvironment;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which tenants a node loads ahead of their queries, and when. */
class TenantLoadingTest {
    private static final ColumnId COLUMN = new ColumnId(1, 2);
    private static final List<Value> ALL = IntStream.range(0, 8000)
            .<Value>mapToObj(id -> new Value.OfBytes(("desk-" + id).getBytes(StandardCharsets.UTF_8)))
            .toList();

    private final SeededEnvironment clock = new SeededEnvironment(1);
    private final ThisNode self = new ThisNode("query-1", _ -> new byte[0], () -> 0, Thread::new, QueryPeers.NONE);
    private final Map<Value, Integer> shareWhenLoaded = new ConcurrentHashMap<>();
    private final TenantLoads loads = new TenantLoads(_ -> new ScriptedTenants(), new Metrics(clock));
    private final Preloader preloader = new Preloader("query-1", loads, clock);
    private Set<BuiltIndex> built = Set.of();
    private boolean hasQueue;
    private volatile int room = Integer.MAX_VALUE;
    private boolean roomToSpare = true;

    @AfterEach
    void stop() {
        loads.close();
    }

    @Test
    void aStartingNodesShareRisesGraduallyAndNeverCoversATenantThatItLacks() {
        var peer = new ScriptedPeer(2);
        peer.onCall = call -> call.complete(Json.bytes(
                ALL.stream().map(value -> new TenantLoads.Tenant(COLUMN, value)).toList()));

        new Handovers(self, ScriptedPeer.asPeers(List.of(peer)), Set::of, loads, clock).takeOver();

        assertThat(shareWhenLoaded)
                .hasSameSizeAs(ALL)
                .allSatisfy((tenant, share) -> assertThat(share)
                        .isLessThanOrEqualTo(TenantHash.of(tenant).step()));
        assertThat(Set.copyOf(shareWhenLoaded.values())).hasSizeGreaterThan(20);
        assertThat(self.standing()).isEqualTo(Standing.WHOLE);
    }

    @Test
    void aNodeLoadsItsOwnTenantsAndThoseThatItInherits() {
        preloadAmong(4);
        assertThat(shareWhenLoaded.keySet()).isEqualTo(ranked(4, 0));
        preloadAmong(3);
        clock.sleep(Duration.ofSeconds(30));
        preloadAmong(3);
        assertThat(shareWhenLoaded.keySet()).isEqualTo(ranked(3, 0));
    }

    @Test
    void nodesThatKeepDroppingOutBrieflyCauseNoLoads() {
        preloadAmong(4);
        shareWhenLoaded.clear();
        for (int nodes : List.of(3, 2, 4, 3, 3, 4, 1, 4)) {
            preloadAmong(nodes);
            clock.sleep(Duration.ofSeconds(20));
        }
        assertThat(preloader.step(COLUMN, names(4).reversed(), built, hasQueue)).isFalse();
        assertThat(shareWhenLoaded).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 8})
    void allButItsFirstOwnTenantsAreLoadedAtFiftyASecond(int nodes) {
        long start = clock.nanoTime();
        while (!shareWhenLoaded.keySet().containsAll(ranked(nodes, 0))) {
            var _ = preloader.step(COLUMN, names(nodes), built, hasQueue);
        }
        assertThat(clock.nanoTime()).isEqualTo(start);
        int atFullSpeed = shareWhenLoaded.size();

        preloadAmong(nodes - 2);
        clock.sleep(Duration.ofSeconds(30));
        preloadAmong(nodes - 2);

        int paced = shareWhenLoaded.size() - atFullSpeed;
        assertThat(paced).isGreaterThan(1000);
        assertThat(Duration.ofNanos(clock.nanoTime() - start)).isEqualTo(Duration.ofMillis(30_000 + 20L * paced));
    }

    @Test
    void loadingWaitsWhileQueriesDoAndThenGoesOn() {
        assertThat(preloader.step(COLUMN, names(4), built, hasQueue)).isTrue();
        int loaded = shareWhenLoaded.size();
        hasQueue = true;
        preloadAmong(4);
        assertThat(shareWhenLoaded).hasSize(loaded);
        hasQueue = false;
        preloadAmong(4);
        assertThat(shareWhenLoaded.keySet()).isEqualTo(ranked(4, 0));
    }

    @Test
    void amongManyNodesItLoadsThoseItIsSecondForAfterItsOwnAndAsRoomAllows() {
        room = 1500;
        preloadAmong(8);
        assertThat(shareWhenLoaded.keySet()).containsAll(ranked(8, 0)).hasSizeLessThan(1600);
        room = Integer.MAX_VALUE;
        clock.sleep(Duration.ofMinutes(1));
        preloadAmong(8);
        assertThat(shareWhenLoaded.keySet()).isEqualTo(ranked(8, 1));
    }

    @Test
    void aNodeWithNoRoomToSpareLoadsHardlyAnyThatItIsSecondFor() {
        roomToSpare = false;
        preloadAmong(8);
        assertThat(shareWhenLoaded.keySet())
                .containsAll(ranked(8, 0))
                .hasSizeLessThan(ranked(8, 0).size() + 256);
    }

    @Test
    void allAreLoadedAgainOnlyWhenAnotherIndexHasBeenBuilt() {
        preloadAmong(4);
        shareWhenLoaded.clear();
        preloadAmong(4);
        assertThat(shareWhenLoaded).isEmpty();
        built = Set.of(new BuiltIndex(2, 7, 1));
        preloadAmong(4);
        assertThat(shareWhenLoaded.keySet()).isEqualTo(ranked(4, 0));
    }

    private void preloadAmong(int nodes) {
        while (preloader.step(COLUMN, names(nodes), built, hasQueue)) {
            assertThat(preloader.tenantsLeft()).isPositive();
        }
    }

    private static Set<Value> ranked(int nodes, int lastRank) {
        List<String> names = names(nodes);
        return Set.copyOf(ALL.stream()
                .filter(value -> TenantHash.of(value).rankOf("query-1", names) <= lastRank)
                .toList());
    }

    private static List<String> names(int nodes) {
        return IntStream.rangeClosed(1, nodes)
                .mapToObj(number -> "query-" + number)
                .toList();
    }

    private final class ScriptedTenants implements Tenants {
        @Override
        public boolean hasRoomToSpare() {
            return roomToSpare;
        }

        @Override
        public List<Value> listed(Cancellation cancellation) {
            return ALL;
        }

        @Override
        public boolean holds(Value tenant) {
            return shareWhenLoaded.containsKey(tenant);
        }

        @Override
        public boolean load(Value tenant, Cancellation cancellation) {
            boolean fits = shareWhenLoaded.size() < room;
            if (fits) {
                shareWhenLoaded.put(tenant, self.standing().share());
            }
            return fits;
        }
    }
}

package io.tidewater.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.snapshot.AsOf;
import io.tidewater.scan.snapshot.ExactReader;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.codec.Words;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TableState;
import io.tidewater.testkit.SeededEnvironment;
import io.tidewater.testkit.Slow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tenants' statements on random histories, read through pages and tails, and compared with a replay and with the plain scan. */
@Slow
class TenantModelTest {
    @Test
    void everyWayOfReadingATenantAgreesWithTheModel() {
        Set<String> ways = new TreeSet<>();
        for (long seed = Long.getLong("firstSeed", 0), end = seed + Long.getLong("seeds", 6); seed < end; seed++) {
            var run = new Run(seed, new SeededEnvironment(seed), 120, 45);
            assertThatCode(() -> run.play(70)).as("seed %d", seed).doesNotThrowAnyException();
            ways.addAll(run.ways);
        }
        for (int table = TenantTables.ORDERS; table <= TenantTables.ITEMS; table++) {
            assertThat(ways)
                    .contains(
                            table + " files",
                            table + " covering index on owner",
                            table + " covering index on owner, with the tail");
        }
        assertThat(ways).contains("1 index on owner");
    }

    @ParameterizedTest
    @EnumSource(names = {"OF_NOBODY_OR_SEARCHED", "FLAGGED"})
    void aTenantsRowsWithSharedOnesAgreeWithTheModel(TenantStatement.Others others) {
        Set<String> ways = new TreeSet<>();
        for (long seed = Long.getLong("firstSeed", 0), end = seed + Long.getLong("seeds", 3); seed < end; seed++) {
            var run = new Run(seed, new SeededEnvironment(seed), 120, 45);
            run.others = others;
            assertThatCode(() -> run.play(70)).as("seed %d", seed).doesNotThrowAnyException();
            ways.addAll(run.ways);
        }
        assertThat(ways)
                .contains("1 covering index on owner, with the tail", "2 covering index on owner, with the tail");
    }

    /** The largest tenant fills several pages. */
    @Test
    void largeTenantsAgreeWithTheModel() {
        long seed = Long.getLong("firstSeed", 1);
        var run = new Run(seed, new SeededEnvironment(seed), 50_000, 45);
        run.play(6);
        assertThat(run.ways).anyMatch(way -> way.startsWith("2 ") && way.contains("tail"));
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void readersAtManyPositionsAgreeWithTheModelWhileTheNodeMovesOn(long seed) {
        var run = new Run(seed, new ThreadsWaiting(seed), 120, 6);
        try (ExecutorService readers = Executors.newFixedThreadPool(4)) {
            List<CompletableFuture<?>> reads = new ArrayList<>();
            run.reader = statement -> {
                for (int twice = 0; twice < 2; twice++) {
                    reads.add(CompletableFuture.runAsync(() -> run.ways.addAll(statement.check()), readers));
                }
            };
            run.play(60);
            reads.forEach(CompletableFuture::join);
        }
        assertThat(run.ways).anyMatch(way -> way.contains("tail"));
    }

    /** Only the thread that made it moves its clock. The others really wait. */
    private static final class ThreadsWaiting extends SeededEnvironment {
        private final Thread owner = Thread.currentThread();

        ThreadsWaiting(long seed) {
            super(seed);
        }

        @Override
        public Executor io() {
            return task -> (Thread.currentThread().equals(owner) ? super.io() : Environment.SYSTEM.io()).execute(task);
        }

        @Override
        public boolean await(CompletableFuture<?> future, Duration timeout) {
            return Thread.currentThread().equals(owner)
                    ? Environment.SYSTEM.await(future, Duration.ofNanos(100_000)) || super.await(future, timeout)
                    : Environment.SYSTEM.await(future, timeout);
        }
    }

    private static final class Run {
        private final Set<String> ways = ConcurrentHashMap.newKeySet();
        private final Random random;
        private final Environment environment;
        private final WrittenMirror written;
        private final TenantTables tables;
        private final RandomIndexes indexes;
        private final TableCaches plain;
        private final int orders;
        private final List<Snapshot> held = new ArrayList<>();
        private Consumer<TenantStatement> reader = statement -> ways.addAll(statement.check());
        private TenantStatement.Others others = TenantStatement.Others.NONE;
        private boolean isIndexedAtOnce;
        private MirrorFollower node;

        Run(long seed, Environment environment, int orders, int tenants) {
            this.environment = environment;
            this.orders = orders;
            random = new Random(Words.mix(seed + 1));
            written = new WrittenMirror(environment);
            tables = new TenantTables(random, written, orders, tenants);
            if (orders < 1000) {
                written.amendments = new NaiveStrays(random, environment, written, 0.9);
            }
            indexes = new RandomIndexes(random, environment, written, orders / 4);
            plain = new TableCaches(
                    new Storage(written.store, environment, 1 << 26, 1 << 26, null),
                    new DeleteVectors(environment, written.store, 1 << 20));
            isIndexedAtOnce = seed % 2 == 1;
            node = coldNode(1L << 28);
        }

        private MirrorFollower coldNode(long cacheBytes) {
            var cold = new MirrorFollower(
                    environment,
                    written.store,
                    written.id,
                    FollowerOptions.inMemory(cacheBytes, Duration.ofDays(1000)));
            cold.step();
            return cold;
        }

        void play(int rounds) {
            tables.commit(6 * orders);
            if (isIndexedAtOnce) {
                indexAll();
            }
            for (int round = 0; round < rounds; round++) {
                write();
                arrange();
                if (random.nextInt(60) == 0) {
                    // The smallest evicts at every turn, and has no room for a long tail.
                    node = coldNode(orders * List.of(400L, 3_000L, 1L << 20).get(random.nextInt(3)));
                } else if (random.nextInt(4) > 0) {
                    node.step();
                }
                if (random.nextInt(4) > 0) {
                    read();
                }
            }
        }

        private void indexAll() {
            written.publish(0);
            written.compact();
            written.apply();
            for (TableState table : written.state().tables().values()) {
                written.index(
                        table.id(),
                        id -> new IndexDefinition(
                                        id,
                                        TenantTables.OWNER,
                                        TenantTables.ancestorsOf(table.id()),
                                        OptionalInt.of(TenantTables.TIME),
                                        Scans.ids(table.schema().columns()),
                                        IndexDefinition.Origin.POLICY,
                                        0)
                                .sortedByTenant());
            }
        }

        private void write() {
            for (int commits = random.nextInt(4); commits > 0; commits--) {
                switch (random.nextInt(100)) {
                    case 0 -> tables.truncate();
                    case 1, 2 -> tables.alter();
                    case 3 -> tables.commit(orders);
                    default -> tables.commit(1 + random.nextInt(Math.max(30, orders / 20)));
                }
            }
            written.publish(random.nextInt(3));
            if (random.nextInt(12) > 0) {
                // Otherwise the batch may be compacted before the node has seen it.
                node.step();
            }
        }

        private void arrange() {
            List<TableState> targets = new ArrayList<>(written.state().tables().values());
            Collections.shuffle(targets, random);
            switch (random.nextInt(10)) {
                case 0, 1 -> written.compact();
                case 2, 3, 4 -> {
                    written.compact();
                    written.apply();
                    written.apply();
                }
                case 5 -> targets.stream().findFirst().ifPresent(written::storeDeletes);
                case 6 -> targets.stream().findFirst().ifPresent(written::rewrite);
                default -> {}
            }
            if (written.state().tables().size() == TenantTables.ITEMS && random.nextBoolean()) {
                indexes.step(column -> column.id() == TenantTables.OWNER, TenantTables::ancestorsOf);
            }
            environment.sleep(Duration.ofMillis(random.nextInt(6000)));
        }

        private void read() {
            held.add(Scans.read(node, Database.LIVE));
            check(held.getLast());
            switch (random.nextInt(8)) {
                case 0 -> check(held.get(random.nextInt(held.size())));
                case 1, 2, 3 -> check(held.reversed().get(random.nextInt(Math.min(held.size(), 8))));
                case 4, 5 -> check(Scans.read(node, Database.APPLIED));
                case 7 -> {
                    long position = Math.min(written.served(), 1 + random.nextLong(written.position()));
                    check(node.asOf(Database.LIVE, new AsOf.AtPosition(new Position(position)), Cancellation.NONE));
                }
                case 6 -> {
                    long position = random.nextLong(
                            written.state().compacted().position().value(), written.position() + 1);
                    check(new ExactReader(environment, written.store, written.id, 1 << 26)
                            .at(new Position(position), Duration.ZERO)
                            .orElseThrow());
                }
                default -> {}
            }
        }

        private void check(Snapshot snapshot) {
            Map<Integer, List<Model.Event>> rows = new HashMap<>();
            snapshot.tables()
                    .forEach(table -> rows.put(
                            table.id(),
                            written.model.rows(table, snapshot.position().value())));
            for (int i = 0; i < (orders > 1000 ? 5 : 16) && !rows.isEmpty(); i++) {
                TenantStatement statement = TenantStatement.draw(random, tables, snapshot, rows, others);
                reader.accept(statement);
                if (others == TenantStatement.Others.FLAGGED) {
                    reader.accept(statement); // It now shares the flagged rows.
                }
                if (i == 0) {
                    statement.checkPlainScans(plain);
                }
            }
        }
    }
}

package io.tidewater.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Position;
import io.tidewater.log.Epoch;
import io.tidewater.log.LogSlot;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Feed;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.TableState;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;

/** A table's name is its id, and its count of rows is the version that last changed it. */
class ConnectionTest implements Connection.History {
    private final SeededEnvironment environment = new SeededEnvironment(1);
    private final List<MirrorState> versions = new ArrayList<>(List.of(MirrorState.EMPTY));
    private Connection connection = new Connection(this, environment);
    private long expiredThrough;

    ConnectionTest() {
        commit(1, 2, 3);
    }

    @Test
    void aScriptThatReadsOneTableAfterAnotherMovesOnceEachRound() {
        long previous = 0;
        for (int round = 0; round < 3; round++) {
            long first = read(1, false);
            commit(1, 2);
            environment.sleep(Duration.ofSeconds(10));
            assertThat(read(2, false)).isEqualTo(first).isGreaterThan(previous);
            previous = first;
        }
    }

    @Test
    void aLookAtAnotherTableDoesNotHoldAPollerBack() {
        read(1, false);
        load(2, false);
        long last = 0;
        for (int poll = 0; poll < 3; poll++) {
            commit(1);
            environment.sleep(Duration.ofSeconds(1));
            last = read(1, false);
        }
        assertThat(last).isEqualTo(newest().version().value());
    }

    @Test
    void looksAtOneTableAfterAnotherDoNotHoldAPollerBack() {
        commit(4, 5, 6, 7);
        read(1, false);
        commit(1);
        long last = 0;
        for (int other = 2; other <= 7; other++) {
            load(other, false);
            last = read(1, false);
            environment.sleep(Duration.ofMillis(700));
        }
        assertThat(last).isEqualTo(newest().version().value());
    }

    @Test
    void aTableThatIsLoadedAgainStaysWithEachNewOneThatIsThenScanned() {
        commit(4, 5, 6, 7);
        long first = read(1, false);
        for (int other = 2; other <= 7; other++) {
            MirrorState state = load(other, false);
            commit(1, other);
            assertThat(read(1, false)).isEqualTo(first);
            plan(other, state);
            environment.sleep(Duration.ofMillis(700));
        }
    }

    @Test
    void anEngineMovesWithEachQueryAndNotBetweenItsLoads() {
        read(1, true);
        read(2, true);
        commit(1, 2);
        MirrorState first = load(2, true);
        for (int table : new int[] {1, 2, 1}) {
            commit(1, 2);
            assertThat(load(table, true)).isSameAs(first);
        }
        assertThat(first.version().value()).isEqualTo(2);
    }

    @Test
    void aKeptTableIsRefusedOnceItHasChangedAndThenOnlyCatchesUp() {
        MirrorState kept = load(1, true);
        load(2, true);
        load(3, true);
        environment.sleep(Duration.ofSeconds(5));
        commit(1, 2);
        long moved = read(1, true);

        plan(3, kept);
        assertThatThrownBy(() -> plan(2, kept)).hasMessageContaining("public.2 was loaded at position 1");
        commit(1, 2);
        assertThat(read(2, true)).isEqualTo(moved).isEqualTo(2);
    }

    @Test
    void aFirstLoadMovesAfterSilenceExpiryOrForANewTable() {
        read(1, true);
        commit(1);
        environment.sleep(Duration.ofSeconds(30));
        assertThat(read(2, true)).isEqualTo(2);

        commit(1);
        expiredThrough = 2;
        assertThat(read(3, true)).isEqualTo(3);

        commit(4);
        assertThat(read(4, true)).isEqualTo(4);
    }

    @Test
    void noQueryMixesPositionsWhateverItsClientKeeps() {
        RandomGenerator random = environment.random();
        Map<Integer, MirrorState> cache = new HashMap<>();
        int answered = 0;
        for (int query = 0; query < 5000; query++) {
            boolean engine = random.nextBoolean();
            for (int table = 1; table <= 3; table++) {
                disturb(random);
                if (!cache.containsKey(table) || random.nextBoolean()) {
                    cache.put(table, load(table, engine));
                }
            }
            try {
                cache.forEach((table, state) -> {
                    disturb(random);
                    plan(table, state);
                });
            } catch (Refusal _) {
                continue;
            }
            answered++;
            assertThat(cache.values())
                    .as("query %d", query)
                    .anyMatch(one -> cache.entrySet().stream()
                            .allMatch(
                                    used -> used.getValue().table(used.getKey()).equals(one.table(used.getKey()))));
        }
        assertThat(answered).isBetween(1000, 4900);
    }

    private void disturb(RandomGenerator random) {
        switch (random.nextInt(40)) {
            case 0, 1, 2, 3 -> commit(1 + random.nextInt(3), 1 + random.nextInt(3));
            case 4, 5 -> environment.sleep(Duration.ofSeconds(random.nextInt(40)));
            case 6 -> load(1 + random.nextInt(3), true);
            case 7 -> connection = new Connection(this, environment);
            default -> {}
        }
    }

    private MirrorState load(int table, boolean engine) {
        return connection.load("public", Integer.toString(table), engine);
    }

    private void plan(int table, MirrorState state) {
        connection.plan(new Relation(table, false), state, false);
    }

    private long read(int table, boolean engine) {
        MirrorState state = load(table, engine);
        plan(table, state);
        return state.version().value();
    }

    private void commit(int... changed) {
        MirrorState last = newest();
        long next = versions.size();
        TreePMap<Integer, TableState> tables = last.tables();
        for (int id : changed) {
            var column = new Column(1, "id", ColumnType.of(ColumnType.Kind.BIGINT), false);
            var schema = new TableSchema(id, 1, "public", Integer.toString(id), List.of(column), List.of(1));
            var feed = Feed.startingAt(Position.ZERO);
            tables = tables.plus(
                    id,
                    new TableState(schema, false, TreePMap.empty(), next, feed, TreePMap.empty(), TreePMap.empty()));
        }
        versions.add(new MirrorState(
                new LogSlot(next),
                last.epoch(),
                last.committer(),
                last.clockMillis(),
                last.checkpoint(),
                last.control(),
                new Progress(new LogSlot(next), Epoch.ZERO, new Watermark(new Position(next), 0, 0), 0),
                last.nextFileId(),
                last.database(),
                tables,
                last.vacated(),
                last.histories(),
                last.pending(),
                last.condemned(),
                last.uses()));
    }

    @Override
    public MirrorState newest() {
        return versions.getLast();
    }

    @Override
    public Optional<MirrorState> find(long version) {
        return version > expiredThrough ? Optional.of(versions.get((int) version)) : Optional.empty();
    }
}

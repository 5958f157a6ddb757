package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Transactions that PostgreSQL streams take turns with small ones, amid savepoints, DDL, holds, copies and restarts. At
 * its commits, each table that the mirror serves must be as PostgreSQL had it then. The audit samples no rows, and a
 * repair fails the test. {@code -Dtidewater.seeds=N -Dtidewater.first_seed=M} tries other histories.
 */
@Slow
@Timeout(600)
class SeededTransactionsTest extends OnEachVersion {
    private static final int STEPS_PER_ROUND = 30;
    private static final Pattern PADDING = Pattern.compile("x+");
    private static final String MIRRORED =
            "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p') AND NOT relispartition";

    /** @param tables by name, those that no open transaction had locked */
    private record Moment(int step, long endOfLog, Map<String, Multiset<String>> tables) {}

    private final List<String> history = new ArrayList<>();
    private final List<Moment> moments = new ArrayList<>();
    private Random random;
    private RandomWork work;
    private int commitsPerMoment = 1;
    private int commits;

    // Either can have a transaction read again, which would hide any fault in how its streamed rows are used.
    private boolean hasRollbacks;
    private boolean hasDdlBeside;

    static LongStream seeds() {
        return SeededMigrationsTest.seeds();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyTableThatIsServedIsRightWhenEachScanHoldsItsTable(long seed) throws Exception {
        rig.set("source.max_table_wait", "1ms");
        rig.set("source.copy_rate", seed % 3 == 0 ? "5000" : "1000000");
        rig.set("source.catch_up_backlog", seed % 4 == 0 ? "256kB" : "128MB");
        run(seed, 4, 500, 30);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyTableThatIsServedIsRightUnderDefaultSettings(long seed) throws Exception {
        rig.set("source.max_table_wait", "1500ms");
        rig.sql("ALTER DATABASE %s SET logical_decoding_work_mem = '64MB'"
                .formatted(rig.query("SELECT current_database()").getFirst()));
        commitsPerMoment = 5; // Each reads up to 200 MB.
        run(seed, 1, 6000, 1500);
    }

    private void run(long seed, int rounds, int blockRows, int rowBytes) throws Exception {
        random = new Random(new Random(seed * 31 + version).nextLong());
        rig.set("source.audit_interval", "1h");
        rig.set("source.tables", "public.*");
        rig.sql("CREATE SCHEMA staging; CREATE TABLE first (id int)");
        rig.expectRepairs(); // They are counted last, so that a failure shows the wrong rows.
        rig.start();
        try {
            for (int round = 0; round < rounds; round++) {
                work = new RandomWork(random, round, blockRows, rowBytes);
                hasRollbacks = random.nextBoolean();
                hasDdlBeside = random.nextInt(3) == 0;
                playRound();
            }
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(
                    "Seed %d: %s%n%s%n%s".formatted(seed, e, rig.problems(), String.join("\n", history)), e);
        }
    }

    private void playRound() throws Exception {
        history.clear();
        moments.clear();
        List<String> earlier = rig.query(MIRRORED);
        List<String> setUp = work.setUp();
        setUp.forEach(this::note);
        setUp.forEach(rig::sql);
        rig.sql("DROP TABLE " + String.join(", ", earlier));
        rig.settled();
        long slot = rig.history();
        try (var first = new Session('A');
                var second = new Session('B');
                var third = new Session('C');
                var small = new Session('s')) {
            List<Session> large = List.of(first, second, third).subList(0, 1 + random.nextInt(3));
            if (random.nextBoolean()) { // Later, most tables are indexed or tracked already.
                first.attempt(work.load());
                small.commit(work.lookUps());
                rig.settled();
                first.attempt(work.load());
            }
            for (int step = 0; step < STEPS_PER_ROUND; step++) {
                step(large.get(random.nextInt(large.size())), small);
            }
            large.forEach(Session::end);
        }
        assertSettles();
        note("probes");
        work.probes().forEach(rig::sql);
        moments.add(now());
        assertSettles();
        assertThat(rig.history()).as("no new copy of everything").isEqualTo(slot);
        moments.forEach(moment -> assertMatches(rig.at(moment.endOfLog()), moment));
        assertThat(rig.report().gauge("audit_repairs_total").orElse(0))
                .as("repairs")
                .isZero();
    }

    private void step(Session large, Session small) {
        switch (random.nextInt(20)) {
            case 0, 1 -> small.commit(work.few());
            case 2, 3 -> small.commit(work.lookUps());
            case 4 -> small.commit(hasDdlBeside ? work.ddl() : work.bulk());
            case 5 -> large.attempt(work.ddl());
            case 6 -> large.attempt(work.few());
            case 7, 8 -> large.end();
            case 9, 10 -> large.changeSavepoints();
            case 11, 12 -> rollBackAheadOfTheSender(large, small);
            case 13 -> restartNowAndThen();
            default -> large.attempt(work.bulk());
        }
        if (random.nextBoolean()) {
            rig.caughtUp();
            note("caught up");
        }
    }

    /** The sender then meets changes whose fate the catalog already shows. */
    private void rollBackAheadOfTheSender(Session large, Session small) {
        if (!hasRollbacks) {
            return;
        }
        RandomWork.Arrival arrival = work.arrival();
        small.commit(arrival.create());
        String undone = random.nextBoolean() ? work.dropAll() : work.ddl();
        boolean triesTwice = random.nextBoolean();
        if (triesTwice) {
            large.attempt("SAVEPOINT trial; %s; ROLLBACK TO trial; %s".formatted(undone, work.ddlElsewhere()));
        }
        rig.caughtUp();
        try (var _ = new PausedSender(rig)) {
            note("the sender pauses");
            large.attempt("%s; SAVEPOINT trial; %s".formatted(work.few(), work.few()));
            if (!triesTwice) {
                small.commit(arrival.publish());
            }
            large.attempt(work.bulk() + "; " + (triesTwice ? undone : "ROLLBACK TO trial"));
        }
        note("the sender goes on");
        rig.caughtUp();
        large.attempt("ROLLBACK TO trial; " + (triesTwice ? work.few() : arrival.write()));
    }

    private void restartNowAndThen() {
        if (random.nextInt(5) == 0) {
            note("capture restarts");
            rig.stopCaptureButKeepItsDisk();
            rig.startCapture();
        }
    }

    private void assertSettles() {
        Eventually.until(
                "the mirror has the right tables",
                () -> rig.settled().tables().stream()
                        .map(TableSchema::name)
                        .sorted()
                        .toList()
                        .equals(rig.query(MIRRORED)));
        Snapshot mirror = rig.settled();
        assertMatches(mirror, now());
        mirror.tables().forEach(table -> FeedReplay.assertLeadsToTable(mirror, table));
    }

    private static void assertMatches(Snapshot mirror, Moment moment) {
        for (TableSchema table : mirror.tables()) {
            Multiset<String> right = moment.tables().get(table.name());
            if (right != null && MirrorRig.isReadable(mirror, table)) {
                Multiset<String> served = shortened(MirrorRig.rows(mirror, table));
                assertThat(served.equals(right))
                        .withFailMessage(() -> "After step %d, %s lacks rows such as %s, and should not have %s"
                                .formatted(
                                        moment.step(),
                                        table.name(),
                                        Iterables.limit(Multisets.difference(right, served), 5),
                                        Iterables.limit(Multisets.difference(served, right), 5)))
                        .isTrue();
            }
        }
    }

    private Moment now() {
        Map<String, Multiset<String>> tables = new HashMap<>();
        for (String table : rig.query(MIRRORED)) {
            try {
                tables.put(table, shortened(rig.query("TABLE " + table)));
            } catch (DatabaseException e) {
                // Now and then PostgreSQL reports a lock's time limit as a cancellation.
                if (!e.isLockFailure() && !e.getMessage().contains("canceling statement")) {
                    throw e;
                }
            }
        }
        return new Moment(history.size(), rig.endOfLog(), tables);
    }

    private static Multiset<String> shortened(List<String> rows) {
        return HashMultiset.create(Iterables.transform(
                rows, row -> PADDING.matcher(row).replaceFirst(padding -> "+" + (padding.end() - padding.start()))));
    }

    private void note(String event) {
        history.add("%d %s".formatted(history.size() + 1, event));
    }

    /** All run on one thread, so none may wait for another. A statement that fails ends its transaction. */
    private final class Session implements AutoCloseable {
        private final Connection connection = rig.connect();
        private final char name;
        private int savepoints;

        Session(char name) throws SQLException {
            this.name = name;
            attempt("SET lock_timeout = '20ms'");
            connection.setAutoCommit(false);
        }

        void changeSavepoints() {
            if (savepoints == 0 || random.nextInt(3) == 0) {
                attempt("SAVEPOINT s" + savepoints++);
            } else {
                savepoints = random.nextInt(savepoints);
                attempt((hasRollbacks && random.nextBoolean() ? "ROLLBACK TO s" : "RELEASE s") + savepoints);
            }
        }

        void end() {
            if (random.nextInt(4) == 0) {
                rollBack();
            } else {
                commit("SELECT");
            }
        }

        void commit(String last) {
            savepoints = 0;
            attempt(last + "; COMMIT");
            if (++commits % commitsPerMoment == 0) {
                rig.sql("SET lock_timeout = '2ms'");
                moments.add(now());
                rig.sql("RESET lock_timeout");
            }
        }

        private void rollBack() {
            savepoints = 0;
            note(name + ": ROLLBACK");
            try {
                connection.rollback();
            } catch (SQLException e) {
                throw new DatabaseException(e);
            }
        }

        void attempt(String sql) {
            try (var statement = connection.createStatement()) {
                statement.execute(sql);
                note(name + ": " + sql);
            } catch (SQLException e) {
                note("%s fails with %s: %s".formatted(name, e.getSQLState(), sql));
                rollBack();
            }
        }

        @Override
        public void close() throws SQLException {
            connection.close();
        }
    }
}

package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.base.Settings;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sessions take turns at random DDL and writes, in transactions that overlap, while copies and restarts go on. At every
 * commit, each table that the mirror serves must be as PostgreSQL had it then. The audit samples no rows, and a repair
 * fails the test. {@code -Dtidewater.seeds=N -Dtidewater.first_seed=M} tries other histories.
 */
@Slow
class SeededMigrationsTest extends OnEachVersion {
    private static final int SESSIONS = 3;
    private static final int ROUNDS = 3;
    private static final int STEPS_PER_ROUND = 150;
    private static final String MIRRORED = """
            SELECT relname FROM pg_class c WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p') AND NOT relispartition
              AND NOT EXISTS (WITH RECURSIVE parts(oid) AS (SELECT c.oid UNION SELECT inhrelid FROM parts JOIN pg_inherits ON inhparent = oid)
                SELECT FROM parts JOIN pg_class USING (oid) WHERE relpersistence <> 'p')""";

    private record Content(List<String> columns, List<String> rows) {}

    /** @param tables by name; empty for one that an open transaction had locked */
    private record Moment(int step, long endOfLog, Map<String, Optional<Content>> tables) {}

    private final List<String> history = new ArrayList<>();
    private final List<Moment> moments = new ArrayList<>();
    private final List<Session> sessions = new ArrayList<>();
    private Random random;
    private RandomMigrations migrations;

    static LongStream seeds() {
        long first = Long.getLong("tidewater.first_seed", 1);
        return LongStream.range(first, first + Long.getLong("tidewater.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyTableThatIsServedIsRight(long seed) throws IOException, SQLException {
        play(seed);
    }

    /** A slow machine then holds tables, and so has fewer to compare than under the rig's long wait. */
    @ParameterizedTest
    @MethodSource("seeds")
    void everyTableThatIsServedIsRightUnderTheDefaultWait(long seed) throws IOException, SQLException {
        assumeTrue(version == 15, "PostgreSQL plays little part in that.");
        rig.set("source.max_table_wait", Settings.SOURCE_MAX_TABLE_WAIT.defaultText());
        play(seed);
    }

    private void play(long seed) throws IOException, SQLException {
        random = new Random(seed * 31 + version);
        migrations = new RandomMigrations(random);
        rig.sql(RandomMigrations.TYPES, "SET lock_timeout = '2ms'");
        rig.set("source.audit_interval", "1h");
        rig.set("source.copy_rate", Integer.toString(random.nextBoolean() ? 1500 : 1_000_000));
        rig.start();
        try {
            while (sessions.size() < SESSIONS) {
                sessions.add(new Session(rig.connect()));
            }
            for (int round = 0; round < ROUNDS; round++) {
                long slot = rig.history();
                migrate();
                assertSettles();
                if (slot == rig.history()) { // During a new copy of everything, the mirror has no positions.
                    moments.forEach(moment -> assertMatches(rig.at(moment.endOfLog()), moment));
                }
                moments.clear();
            }
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(
                    "Seed %d: %s%n%s%n%s".formatted(seed, e, rig.problems(), String.join("\n", history)), e);
        } finally {
            for (Session session : sessions) {
                session.connection.close();
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyTableThatIsServedIsRightWhenEachScanHoldsItsTable(long seed) throws IOException, SQLException {
        assumeTrue(version == 18, "PostgreSQL plays little part in that.");
        rig.set("source.max_table_wait", "1ms");
        play(seed);
    }

    private void migrate() throws IOException, SQLException {
        for (int step = 0; step < STEPS_PER_ROUND; step++) {
            sessions.get(random.nextInt(SESSIONS)).step();
            if (random.nextInt(150) == 0) {
                note("capture restarts");
                rig.stopCapture();
                rig.startCapture();
            } else if (random.nextInt(15) == 0) {
                rig.sql("SELECT pg_sleep(0.1)"); // Lets copies get under way.
            }
        }
        for (Session session : sessions) {
            session.end("COMMIT");
        }
    }

    private void assertSettles() throws SQLException {
        rig.sql("SET lock_timeout = 0");
        rig.settled();
        Session writer = sessions.getFirst();
        writer.run("SET lock_timeout = 0");
        for (String write : migrations.writesToAll(writer.connection)) {
            writer.attempt(write);
        }
        writer.run(Session.IMPATIENT);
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
        rig.sql("SET lock_timeout = '2ms'");
    }

    private static void assertMatches(Snapshot mirror, Moment moment) {
        for (TableSchema table : mirror.tables()) {
            if (MirrorRig.isReadable(mirror, table)) {
                String what = "%s after step %d".formatted(table.name(), moment.step());
                assertThat(moment.tables().keySet()).as(what).contains(table.name());
                moment.tables().get(table.name()).ifPresent(right -> {
                    assertThat(table.sourceColumns().stream().map(Column::name).sorted())
                            .as(what)
                            .isEqualTo(right.columns());
                    assertThat(MirrorRig.rows(mirror, table))
                            .as(what)
                            .containsExactlyInAnyOrderElementsOf(right.rows());
                });
            }
        }
    }

    private Moment now() {
        Map<String, Optional<Content>> tables = new HashMap<>();
        rig.query(MIRRORED).forEach(table -> tables.put(table, read(table)));
        return new Moment(history.size(), rig.endOfLog(), tables);
    }

    private Optional<Content> read(String table) {
        try {
            return Optional.of(new Content(
                    rig.query(
                            "SELECT attname FROM pg_attribute WHERE attrelid = '%s'::regclass AND attnum > 0 AND NOT attisdropped"
                                    .formatted(table)),
                    rig.query("TABLE " + table)));
        } catch (DatabaseException e) {
            // Now and then PostgreSQL reports a lock's time limit as a cancellation.
            if (!e.isLockFailure() && !e.getMessage().contains("canceling statement")) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private void note(String event) {
        history.add("%d %s".formatted(history.size() + 1, event));
    }

    private final class Session {
        /** All sessions run on one thread, so none may wait for another. */
        static final String IMPATIENT = "SET lock_timeout = '20ms'";

        final Connection connection;
        private final char name = (char) ('A' + sessions.size());
        private int stepsLeft;

        Session(Connection connection) throws SQLException {
            this.connection = connection;
            run(IMPATIENT);
        }

        void step() throws SQLException {
            if (stepsLeft == 0) {
                stepsLeft = List.of(1, 1, 2, 3, 5, 8).get(random.nextInt(6));
                attempt(random.nextInt(5) == 0 ? "BEGIN ISOLATION LEVEL REPEATABLE READ" : "BEGIN");
            }
            run("SAVEPOINT s");
            run(tryNext() ? "RELEASE s" : "ROLLBACK TO s; RELEASE s");
            if (stepsLeft > 1) {
                stepsLeft--;
            } else {
                end(random.nextInt(12) == 0 ? "ROLLBACK" : "COMMIT");
            }
        }

        private boolean tryNext() {
            try {
                return attempt(migrations.next(connection));
            } catch (SQLException _) {
                return false; // A table that it looked at is locked or gone.
            }
        }

        void end(String how) {
            if (stepsLeft > 0) {
                stepsLeft = 0;
                if (attempt(how) && how.equals("COMMIT")) {
                    moments.add(now());
                }
            }
        }

        boolean attempt(String sql) {
            try {
                run(sql);
                note(name + ": " + sql);
                return true;
            } catch (SQLException _) {
                return false;
            }
        }

        void run(String sql) throws SQLException {
            try (var statement = connection.createStatement()) {
                statement.execute(sql);
            }
        }
    }
}

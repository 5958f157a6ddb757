package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.capture.ResumeRequest;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.slot.RestartPoints;
import io.tidewater.postgres.slot.SlotReader;
import io.tidewater.postgres.slot.SlotState;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.Superseded;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies under traffic, and crashes of capture and of the database. */
@Slow
class RecoveryTest extends OnEachVersion {
    private static final int FIRST_VALUE_OF_INSERT = 13;

    /** Many pages, with few rows. */
    private static final String WIDE_TABLE = """
            CREATE TABLE wide (id int PRIMARY KEY, n int) WITH (fillfactor = 10);
            INSERT INTO wide SELECT i, 0 FROM generate_series(1, 60000) i""";

    @Test
    void aCopyUnderTrafficJoinsTheStreamWithoutGapOrOverlap() throws Exception {
        rig.sql(WIDE_TABLE, "CREATE TABLE history (id int, n int); INSERT INTO history SELECT * FROM wide");
        rig.set("source.copy_rate", "60000");
        try (var _ = new Traffic()) {
            rig.start();
            rig.assertDigestsMatch();
        }
        rig.assertMirrored();
    }

    @Test
    void aSlotThatCaptureMadeJustBeforeItStoppedIsNoSignOfARestoredBucket() throws Exception {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        rig.start();
        rig.settled();
        rig.stopCaptureButKeepItsDisk();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect();
                var writer = new OpenSession(rig)) {
            SlotState.drop(link);
            writer.run("INSERT INTO t VALUES (2)");
            rig.startCapture();
            Eventually.until(
                    "the slot is being made", () -> SlotState.find(link).isPresent());
            rig.stopCaptureButKeepItsDisk();
            writer.run("COMMIT");
            SlotState.createAnew(link); // As PostgreSQL finishes it for a client that was killed.
        }
        long first = rig.history();

        CopyGate gate = rig.holdCopy("t", 0);
        rig.startCapture();
        Eventually.until(
                "the copy has begun",
                () -> !rig.query(
                                "SELECT 1 FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep'")
                        .isEmpty());

        assertThat(Superseded.of(rig.published().database())).isEmpty();
        gate.open();
        rig.assertMirrored();
        assertThat(rig.history()).isNotEqualTo(first);
    }

    @Test
    void aCopyGoesOnAfterACrash() throws Exception {
        rig.sql(WIDE_TABLE, "CREATE TABLE history (id int, n int)");
        rig.set("source.copy_rate", "20000");
        rig.set("source.copy_workers", "1");
        CopyGate gate = rig.holdCopy("wide", 1800); // Two thirds of it.
        rig.install();
        rig.startCapture();
        int id;
        try (var _ = new Traffic()) {
            rig.awaitCopiedRows(30_000);
            rig.stopCapture();
            Snapshot partial = rig.published();
            id = MirrorRig.table(partial, "wide").id();
            assertThat(MirrorRig.isReadable(partial, MirrorRig.table(partial, "wide")))
                    .isFalse();
            rig.set("source.copy_rate", "1000000");
            gate.open();
            rig.startCapture();
            rig.settled();
        }
        Snapshot mirror = rig.assertMirrored();
        assertThat(MirrorRig.table(mirror, "wide").id()).isEqualTo(id);
        assertThat(rig.report().gauge("copied_rows_total").orElseThrow())
                .as("rows read again")
                .isLessThan(50_000);
    }

    @Test
    void crashesOfCaptureAndOfTheDatabaseLoseAndRepeatNothing() throws Exception {
        rig.sql(WIDE_TABLE, "CREATE TABLE history (id int, n int)");
        rig.start();
        List<TableSchema> tables = rig.settled().tables();
        for (int round = 0; round < 2; round++) {
            try (var _ = new Traffic()) {
                rig.settled();
                rig.stopCapture();
                rig.startCapture();
                rig.settled();
                postgres.crash();
            }
            postgres.start();
            rig.reconnect();
        }
        assertThat(rig.assertMirrored().tables()).isEqualTo(tables);
    }

    @Test
    void aBacklogReadInParallelStretchesIsTheSameStream() throws Exception {
        rig.sql(WIDE_TABLE, "CREATE TABLE history (id int, n int)");
        rig.set("source.catch_up_backlog", "64kB");
        rig.start();
        int history = MirrorRig.table(rig.settled(), "history").id();
        rig.stopCapture();
        try (Connection slow = rig.connect()) {
            slow.createStatement().execute("BEGIN; INSERT INTO history VALUES (0, 0)");
            for (int i = 0; i < 3000; i++) {
                rig.sql(
                        "INSERT INTO history VALUES (%d, 1)".formatted(i),
                        i == 1500 ? "ALTER TABLE wide ADD m int DEFAULT 1" : "UPDATE wide SET n = 1 WHERE id = " + i);
                if (i % 700 == 0) {
                    rig.sql("CHECKPOINT");
                } // Writes a point at which decoding can restart.
                if (i == 1000) {
                    slow.createStatement().execute("INSERT INTO history VALUES (0, 2); COMMIT");
                }
            }
        }
        rig.startCapture();
        rig.settled();
        assertThat(rig.report().gauge("catch_ups_total").orElseThrow()).isPositive();
        assertThat(rig.report().gauge("failed_catch_ups_total").orElseThrow()).isZero();
        assertThat(MirrorRig.table(rig.assertMirrored(), "history").id()).isEqualTo(history);
    }

    @Test
    void catchingUpIsTriedAgainAfterAFailureAndGoesOnBesideAnOpenTransaction() throws SQLException {
        String rename = "ALTER FUNCTION pg_catalog.%s(name, name, boolean) RENAME TO %s";
        rig.sql("CREATE TABLE t (id serial PRIMARY KEY)", rename.formatted("pg_copy_logical_replication_slot", "gone"));
        rig.set("source.catch_up_backlog", "64kB");
        rig.start();
        LongSupplier failed =
                () -> (long) rig.report().gauge("failed_catch_ups_total").orElseThrow();
        LongSupplier begun = () -> (long) rig.report().gauge("catch_ups_total").orElseThrow();
        writeUntil("a catch-up has failed", () -> failed.getAsLong() > 0);
        rig.sql(rename.formatted("gone", "pg_copy_logical_replication_slot"));
        long failures = failed.getAsLong();
        try (Connection open = rig.connect()) {
            writeUntil("another has begun", () -> begun.getAsLong() > failures);
            open.createStatement().execute("BEGIN; INSERT INTO t DEFAULT VALUES");
            for (int i = 0; i < 5; i++) {
                writeBurst();
            }
            open.createStatement().execute("COMMIT");
        }
        rig.assertMirrored();
        assertThat(failed.getAsLong()).isEqualTo(failures);
    }

    @Test
    void aCatchUpPassesATransactionThatStaysOpen() throws Exception {
        rig.sql("CREATE TABLE t (id serial PRIMARY KEY)");
        rig.set("source.catch_up_backlog", "64kB");
        rig.start();
        rig.stopCapture();
        try (Connection open = rig.connect()) {
            open.createStatement().execute("BEGIN; INSERT INTO t DEFAULT VALUES");
            IntStream.range(0, 5).forEach(_ -> writeBurst());
            rig.startCapture();
            Eventually.until(
                    "a catch-up has begun",
                    () -> rig.report().gauge("catch_ups_total").orElse(0) > 0);
            IntStream.range(0, 5).forEach(_ -> writeBurst());
            rig.assertMirrored();
            open.createStatement().execute("COMMIT");
        }
        rig.assertMirrored();
        assertThat(rig.report().gauge("failed_catch_ups_total").orElseThrow()).isZero();
    }

    @Test
    void markingARestartPointLeavesNoSlotBehind() {
        rig.start();
        String slot = SourceDatabase.of(rig.config()).name();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            var points = new RestartPoints(link);
            rig.sql("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 70000000))");
            long end = SlotState.endOfLog(link);
            points.mark(end);
            assertThat(rig.query("SELECT slot_name FROM pg_replication_slots WHERE database = current_database()"))
                    .containsExactly(slot);
            Eventually.until(
                    "the restart point has passed the filler",
                    () -> SlotState.find(link).orElseThrow().restartPoint() > end - 1_000_000);
        }
    }

    private void writeUntil(String goal, BooleanSupplier reached) {
        Eventually.until(goal, () -> {
            // A catch-up must be worth reading again from the slot's restart point. The stream asks twice a second.
            rig.sql("SELECT pg_sleep(0.5)", """
                    SELECT pg_logical_emit_message(false, 'filler', repeat('x', least((pg_current_wal_lsn() - restart_lsn) / 2, 32000000)::int))
                    FROM pg_replication_slots WHERE slot_name = '%s'""".formatted(
                            SourceDatabase.of(rig.config()).name()));
            writeBurst();
            return reached.getAsBoolean();
        });
    }

    private void writeBurst() {
        rig.sql(
                "DO $$ BEGIN FOR i IN 1..20 LOOP INSERT INTO t SELECT FROM generate_series(1, 200); COMMIT; END LOOP; END $$");
    }

    @Test
    void aLargeTransactionThatAddsAColumnIsMirroredWhole() {
        rig.sql("CREATE TABLE history (id int, n int)");
        rig.set("source.catch_up_backlog", "30MB");
        rig.start();
        rig.sql(
                "INSERT INTO history SELECT i, 0 FROM generate_series(1, 300000) i; ALTER TABLE history ADD m int; INSERT INTO history VALUES (0, 1, 2)");
        rig.assertDigestsMatch();
    }

    /** Its log is under the limit, so only its messages start the catch-up. They are too many for the queue to hold. */
    @Test
    void aLargeTransactionIsHandedOverHalfwayWithoutLossOrRepetition() throws Exception {
        int rows = 60_000;
        rig.sql("CREATE TABLE history (id int, note text)");
        rig.set("source.catch_up_backlog", "12MB");
        rig.start();
        rig.stopCapture();
        long from;
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            from = SlotState.createAnew(link);
        }
        rig.sql("INSERT INTO history SELECT i, repeat('x', 2500) FROM generate_series(1, %d) i".formatted(rows));
        assertThat(rig.endOfLog() - from).isLessThan(12 << 20);

        List<Integer> ids = new ArrayList<>();
        var committed = new AtomicBoolean();
        ObjIntConsumer<byte[]> take = (message, offset) -> {
            if (message[offset] == 'I') {
                ids.add(ByteBuffer.wrap(message).getInt(offset + FIRST_VALUE_OF_INSERT));
            }
            committed.set(message[offset] == 'C' && !ids.isEmpty());
        };
        try (var reader = new SlotReader(rig.config(), SourceDatabase.of(rig.config()), from, true)) {
            reader.streamAfter(Long.MAX_VALUE);
            reader.start();
            Eventually.until("a quarter has come", () -> {
                reader.queue().poll(Duration.ZERO, take);
                return ids.size() >= rows / 4;
            });
            Environment.SYSTEM.sleep(Duration.ofMillis(600)); // The stream asks twice a second whether it is behind.
            Eventually.until("the commit has come", () -> {
                while (!committed.get() && reader.queue().poll(Duration.ZERO, take) > 0) {}
                return committed.get();
            });
            assertThat(reader.catchUps()).isPositive();
            assertThat(reader.failedCatchUps()).isZero();
        }
        assertThat(ids).isEqualTo(IntStream.rangeClosed(1, rows).boxed().toList());
    }

    /** Nothing holds the slot while capture changes over from a catch-up, and PostgreSQL would skip ahead in silence. */
    @Test
    void aSlotThatMovedJustBeforeTheStreamBeganIsNotRead() throws Exception {
        rig.sql("CREATE TABLE history (id int, n int)");
        rig.start();
        rig.stopCapture();
        long from;
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            from = SlotState.createAnew(link);
            rig.sql("INSERT INTO history VALUES (1, 0)");
            SlotState.createAnew(link);
        }
        rig.sql("INSERT INTO history VALUES (2, 0)");
        try (var reader = new SlotReader(rig.config(), SourceDatabase.of(rig.config()), from, true)) {
            reader.start();
            assertThatThrownBy(() -> Eventually.until(
                            "the stream brings something", () -> reader.queue().poll(Duration.ZERO, (_, _) -> {}) > 0))
                    .isInstanceOf(ResumeRequest.class);
        }
    }

    @Test
    void aLostSlotKeepsTheOldPositionUntilTheNewCopyIsWhole() throws Exception {
        rig.sql(WIDE_TABLE, "CREATE TABLE small AS SELECT 1 AS id");
        rig.start();
        rig.stopCapture();
        Snapshot before = rig.published();
        rig.set("source.copy_rate", "30000");
        CopyGate gate = rig.holdCopy("wide", 100);
        dropSlot();
        rig.sql("DELETE FROM wide WHERE id < 9; DROP TABLE small");
        rig.startCapture();
        rig.awaitProblem("because the replication slot was dropped");
        rig.awaitProblem("Copying public.wide");
        assertThat(rig.published().position()).isEqualTo(before.position());
        gate.open();
        Eventually.until("the position moves", () -> {
            Snapshot now = rig.published();
            assertThat(now.tables()).allMatch(table -> MirrorRig.isReadable(now, table));
            assertThat(now.tables()).hasSize(now.position().equals(before.position()) ? 2 : 1);
            return now.position().isAfter(before.position());
        });
        rig.assertMirrored();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJobThatMakesNewTablesStartsNoOtherCopyOver(boolean slotIsLost) throws Exception {
        rig.sql(WIDE_TABLE.replace("PRIMARY KEY", ""));
        rig.start();
        rig.sql("DELETE FROM wide WHERE id = 1"); // It is indexed from now on, so no copy of it outlasts a resume.
        rig.settled();
        CopyGate gate = rig.holdCopy("wide", 600);
        if (slotIsLost) {
            rig.stopCapture();
            dropSlot();
            rig.startCapture();
        } else {
            rig.sql("ALTER TABLE wide ADD more int DEFAULT random() * 9"); // Without a key it cannot be refilled.
        }
        rig.awaitProblem("Copying public.wide");
        String leaseHolder =
                "SELECT DISTINCT pid FROM pg_locks WHERE locktype = 'advisory' AND granted AND classid::bigint = (hashtextextended('%s', 0) >> 32) & 4294967295"
                        .formatted(SourceDatabase.of(rig.config()).name());
        List<String> before = rig.query(leaseHolder);

        rig.sql(
                "CREATE TABLE stage (n int); INSERT INTO stage VALUES (1), (2)",
                "INSERT INTO stage VALUES (3); DELETE FROM stage WHERE n = 1", // Alone, a delete needs no resume.
                "CREATE TABLE docs (id int PRIMARY KEY, body text); ALTER TABLE docs ALTER body SET STORAGE external",
                "INSERT INTO docs VALUES (1, repeat('x', 5000))",
                "UPDATE docs SET id = 2");
        gate.open();
        rig.settled();
        rig.sql("DELETE FROM stage WHERE n = 2; UPDATE docs SET id = 3");

        rig.assertMirrored();
        assertThat(rig.query(leaseHolder))
                .as("capture has not resumed")
                .isNotEmpty()
                .isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewCopyCachesNoRowsOfATableUntilItIsUpdated(boolean isUpdated) throws Exception {
        rig.sql("""
                CREATE TABLE events (id int PRIMARY KEY, n int, body text, pad char(700) DEFAULT '');
                ALTER TABLE events ALTER body SET STORAGE external, ALTER pad SET STORAGE plain;
                INSERT INTO events SELECT g, 0, repeat(md5(g::text), 100) FROM generate_series(1, 600) g;
                SELECT pg_stat_force_next_flush()""");
        Eventually.until(
                "the inserts are counted",
                () -> rig.query("SELECT pg_stat_get_tuples_inserted('events'::regclass)")
                        .equals(List.of("600")));
        rig.start();
        rig.stopCapture();
        long history = rig.history();
        rig.set("source.copy_rate", "1000");
        CopyGate gate = rig.holdCopy("events", 30);
        dropSlot();
        rig.startCapture();
        rig.awaitProblem("Copying public.events");
        if (isUpdated) {
            rig.sql("UPDATE events SET n = 1 WHERE id % 50 = 1; UPDATE events SET body = 'gone' WHERE id % 100 = 1");
        }
        gate.open();
        Eventually.until("the new copy is published", () -> rig.history() != history);

        rig.assertMirrored();
        if (!isUpdated) {
            assertThat(rig.captureDisk().resolve("recent-rows/0")).doesNotExist();
        }
    }

    private void dropSlot() {
        Eventually.until(
                "the slot is free",
                () -> rig.query("SELECT 1 FROM pg_replication_slots WHERE active")
                        .isEmpty());
        rig.sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
    }

    @Test
    void aNewCopyOfEverythingHasAllViewsThoughOneIsLocked() throws Exception {
        IntStream.range(0, 320).forEach(i -> rig.sql("CREATE VIEW v%d AS SELECT 1 AS n".formatted(i)));
        rig.start();
        rig.stopCapture();
        long history = rig.history();
        dropSlot();
        // A real lock would also hold up the making of the slot.
        rig.sql("""
                CREATE OR REPLACE FUNCTION %s.lock_view(target oid, alone boolean) RETURNS void LANGUAGE plpgsql
                AS $$ BEGIN IF target = 'public.v7'::regclass THEN RAISE lock_not_available; END IF; END $$""".formatted(SourceDatabase.of(rig.config()).name()));
        rig.startCapture();
        Eventually.until("the new copy is published", () -> rig.history() != history);
        assertThat(SourceView.all(rig.published().database()))
                .hasSize(320)
                .filteredOn(view -> view.definition().isEmpty())
                .extracting(view -> view.heading().name())
                .containsExactly("v7");
    }

    @Test
    void aRowThatIsTooLargeKeepsOnlyItsOwnTableOutOfANewCopy() throws Exception {
        rig.set("apply.heap", "150MB");
        rig.sql(WIDE_TABLE, "ALTER TABLE wide ADD b text; CREATE TABLE small (id int PRIMARY KEY)");
        rig.start();
        rig.stopCapture();
        long before = rig.history();
        dropSlot();
        rig.sql("UPDATE wide SET b = repeat('abcdefghij', 1200000) WHERE id = 60000; INSERT INTO small VALUES (1)");
        rig.startCapture();
        Eventually.until("the new copy is published", () -> rig.history() != before);
        Snapshot mirror = rig.published();
        assertThat(MirrorRig.rows(mirror, MirrorRig.table(mirror, "small"))).containsExactly("1");
        assertThat(MirrorRig.isReadable(mirror, MirrorRig.table(mirror, "wide")))
                .isFalse();

        long history = rig.history();
        rig.stopCapture();
        rig.sql("UPDATE wide SET b = NULL WHERE id IN (1, 60000)");
        rig.startCapture();
        rig.assertMirrored();
        assertThat(rig.history()).isEqualTo(history);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40_000})
    void aRestoredDatabaseIsCopiedAgainAndPositionsStillRise(int rowsAfterRestore) throws Exception {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (0, 'in both histories')");
        rig.start();
        postgres.crash();
        postgres.backUp();
        postgres.start();
        rig.reconnect();
        rig.sql("INSERT INTO t SELECT i, 'lost' FROM generate_series(1, 10000) i");
        rig.assertMirrored();
        rig.stopCapture();
        Position before = rig.published().position();
        postgres.crash();
        postgres.restore();
        postgres.start();
        rig.reconnect();
        rig.sql("INSERT INTO t SELECT i, 'new' FROM generate_series(1, %d) i".formatted(rowsAfterRestore));
        rig.startCapture();
        Eventually.until("the position moves", () -> rig.published().position().isAfter(before));
        rig.assertMirrored();
        rig.assertDigestsMatch();
    }

    /** Updates, moves, deletes and inserts rows of {@code wide}, and logs each in {@code history}, which has no key. */
    private final class Traffic implements AutoCloseable {
        private final CompletableFuture<?> writer = CompletableFuture.runAsync(this::write, Environment.SYSTEM.io());
        private volatile boolean closed;

        private void write() {
            var random = new Random(1);
            try (Connection connection = rig.connect();
                    var statement = connection.createStatement()) {
                while (!closed) {
                    int id = random.nextInt(1, 60_000);
                    statement.execute(List.of(
                                    "UPDATE wide SET n = n + 1 WHERE id = #; INSERT INTO history VALUES (#, 0), (#, 0)",
                                    "DELETE FROM wide WHERE id = #; DELETE FROM history WHERE ctid = '(0,%d)'"
                                            .formatted(id % 200 + 1),
                                    "UPDATE wide SET id = -id WHERE id = # AND NOT EXISTS (SELECT FROM wide WHERE id = -#)",
                                    "INSERT INTO wide VALUES (# + 60000, 0) ON CONFLICT DO NOTHING")
                            .get(random.nextInt(4))
                            .replace("#", Integer.toString(id)));
                    LockSupport.parkNanos(1_000_000);
                }
            } catch (SQLException e) {
                assertThat(e.getSQLState()).as("only a crash ends the traffic").matches("08...|57P0.");
            }
        }

        @Override
        public void close() {
            closed = true;
            writer.join();
        }
    }
}

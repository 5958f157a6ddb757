package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.log.Chain;
import io.tidewater.log.LogSlot;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.schema.Refill;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Copies that meet random writes, large transactions and crashes. {@code -Dtidewater.seeds=N} tries more histories. */
@Slow
class CopyUnderFaultsTest extends OnEachVersion {
    private static final int ROWS = 8000;
    private static final int CRASHES = 5;

    /** The first two have no key, and only the first of those loses rows. */
    private static final List<String> TABLES = List.of("bag", "journal", "keyed", "parted");

    private volatile boolean writing = true;

    @Test
    void aRefillThatUnseenDdlRestartsLeavesNoProgressToResumeFrom() throws IOException {
        rig.sql("""
                CREATE TYPE pair AS (a int); CREATE TABLE t (id int PRIMARY KEY, r pair);
                INSERT INTO t SELECT generate_series(1, 5000), '(1)'""");
        rig.set("source.copy_rate", "5000");
        CopyGate gate = rig.holdCopy("t", Long.MAX_VALUE);
        rig.start();
        rig.settled();
        gate.moveTo(0);
        rig.sql("ALTER TYPE pair ADD ATTRIBUTE b int");

        // Only a commit that ends its batch records progress, as about every other one does.
        for (int round = 0; round < 4; round++) {
            gate.moveTo(1);
            rig.awaitCopiedRows(1);
            gate.moveTo(0);
            var first = refillOfT(rig.published());
            Chain metalog =
                    Metalog.chain(rig.store, Environment.SYSTEM, rig.config().id());
            LogSlot next = metalog.head().orElseThrow().slot().next();

            rig.unannounced("ALTER TYPE pair ADD ATTRIBUTE c%d int".formatted(round));
            Eventually.until(
                    "the refill starts again", () -> !refillOfT(rig.published()).equals(first));

            assertThat(metalog.read(next, 10_000))
                    .map(entry -> MetalogEntry.decode(entry.payload()))
                    .filteredOn(entry -> !refillOfT(rig.reader()
                                    .at(entry.through(), Duration.ZERO)
                                    .orElseThrow())
                            .equals(first))
                    .isNotEmpty()
                    .flatMap(entry -> Bookmark.of(entry.cursor().orElseThrow()).copies())
                    .isEmpty();
            rig.stopCapture();
            rig.startCapture();
        }
        gate.open();
        rig.assertMirrored();
    }

    /** Tells one reading of the table from the next, be that a refill or a whole copy. */
    private static String refillOfT(Snapshot snapshot) {
        TableSchema table = MirrorRig.table(snapshot, "t");
        return table.id() + " " + Refill.since(table.columns().getLast());
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("tidewater.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyTableComesOutExact(long seed) throws Exception {
        var random = new Random(seed * 31 + version);
        rig.sql("""
                CREATE TABLE journal (id int, v text) PARTITION BY HASH (id); CREATE TABLE bag (id int, v text);
                CREATE TABLE keyed (id int PRIMARY KEY, v text); CREATE TABLE parted (id int PRIMARY KEY, v text) PARTITION BY HASH (id)""");
        for (int part = 0; part < 2; part++) {
            for (String table : List.of("journal", "parted")) {
                rig.sql("CREATE TABLE %s%d PARTITION OF %1$s FOR VALUES WITH (MODULUS 2, REMAINDER %2$d)"
                        .formatted(table, part));
            }
        }
        TABLES.forEach(table -> rig.sql(
                "INSERT INTO %s SELECT i, repeat('x', i %% 200) FROM generate_series(1, %d) i; DELETE FROM %1$s WHERE id %% 9 = 0"
                        .formatted(table, ROWS),
                "VACUUM " + table));
        rig.set("source.copy_rate", Integer.toString(random.nextInt(3000, 12_000)));
        rig.set("source.copy_workers", Integer.toString(random.nextInt(1, 4)));
        rig.set("source.audit_interval", "50ms");
        CopyGate gate = rig.holdCopy("keyed", 100);
        rig.install();
        List<CompletableFuture<Void>> writers = random.longs(2)
                .mapToObj(it -> CompletableFuture.runAsync(() -> write(new Random(it)), Environment.SYSTEM.io()))
                .toList();
        try {
            for (int crash = 0; crash < CRASHES; crash++) {
                rig.startCapture();
                if (crash == 0) {
                    rig.awaitCopiedRows(1);
                    gate.open();
                }
                Environment.SYSTEM.sleep(Duration.ofMillis(random.nextInt(200, 1200)));
                if (random.nextInt(4) == 0) {
                    postgres.crash();
                    postgres.start();
                    rig.reconnect();
                }
                if (random.nextBoolean()) {
                    rig.stopCapture();
                } else {
                    rig.stopCaptureButKeepItsDisk();
                }
            }
            rig.set("source.copy_rate", "1000000");
            rig.startCapture();
            Eventually.until("the first copy is done", () -> rig.report().serving());
            rig.settled();
        } finally {
            writing = false;
            writers.forEach(CompletableFuture::join);
        }

        Snapshot mirror = rig.assertMirrored();
        mirror.tables().forEach(table -> FeedReplay.assertLeadsToTable(mirror, table));
    }

    private void write(Random random) {
        while (writing) {
            try (Connection connection = rig.connect();
                    var statement = connection.createStatement()) {
                while (writing) {
                    statement.execute("BEGIN");
                    for (int i = random.nextInt(4); i >= 0; i--) {
                        statement.execute(
                                "SAVEPOINT s; " + change(random) + (random.nextInt(8) == 0 ? "; ROLLBACK TO s" : ""));
                        Environment.SYSTEM.sleep(Duration.ofMillis(random.nextInt(10)));
                    }
                    statement.execute(random.nextInt(8) == 0 ? "ROLLBACK" : "COMMIT");
                }
            } catch (SQLException e) {
                assertThat(e.getSQLState())
                        .as("a crash, a conflict or a taken key")
                        .matches("08...|57P0.|40P01|40001|23505");
            }
        }
    }

    private static String change(Random random) {
        String table = TABLES.get(random.nextInt(TABLES.size()));
        int first = random.nextInt(ROWS);
        int last = first + (random.nextInt(30) == 0 ? 600 : 1);
        return switch (table.equals("journal") ? 0 : random.nextInt(4)) {
            case 0 ->
                "INSERT INTO %s SELECT generate_series(%d, %d), 'new' ON CONFLICT DO NOTHING"
                        .formatted(table, first, last);
            case 1 -> "DELETE FROM %s WHERE id BETWEEN %d AND %d".formatted(table, first, last);
            case 2 -> "UPDATE %s SET v = v || 'y' WHERE id BETWEEN %d AND %d".formatted(table, first, last);
            default -> "UPDATE %s SET id = -id WHERE id = %d".formatted(table, first);
        };
    }
}

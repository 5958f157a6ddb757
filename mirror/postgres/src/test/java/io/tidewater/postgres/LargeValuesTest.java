package io.tidewater.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.tidewater.base.Environment;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.Value;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates that leave out large values, of tables that keep their replica identity. {@code -Dtidewater.seeds=N} tries more histories. */
@Slow
class LargeValuesTest extends OnEachVersion {
    private static final int ROWS = 600;

    /** Padded so that few rows share a page, and updates move them. */
    private static final String DOCS = """
            CREATE FUNCTION large() RETURNS text LANGUAGE sql AS 'SELECT repeat(md5(random()::text), 70)';
            CREATE TABLE docs (n int DEFAULT 0, id int PRIMARY KEY, a text DEFAULT large(), b text DEFAULT large(), pad char(700) DEFAULT '');
            ALTER TABLE docs ALTER a SET STORAGE external, ALTER b SET STORAGE external, ALTER pad SET STORAGE plain;
            INSERT INTO docs (id) SELECT generate_series(1, %d)""".formatted(ROWS);

    private static final String SIGNED = """
            CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS
              'BEGIN NEW.pad := left(NEW.a, 32) || coalesce(left(NEW.b, 32), ''null''); RETURN NEW; END';
            CREATE TRIGGER sign BEFORE INSERT OR UPDATE ON docs FOR EACH ROW EXECUTE FUNCTION sign();
            UPDATE docs SET n = 0""";

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("tidewater.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theyStayRightThroughACopyCrashesAndAFullCache(long seed) throws IOException {
        var random = new Random(seed * 31 + version);
        rig.sql(DOCS, "UPDATE docs SET n = 1 WHERE id % 7 = 0", "VACUUM docs");
        rig.set("source.copy_rate", "250");
        rig.set("source.row_cache", "2MB");
        rig.set("capture.interval", "100ms");
        CopyGate gate = rig.holdCopy("docs", 30); // Half of it.
        rig.install();
        rig.startCapture();
        rig.awaitCopiedRows(1);
        int id = rig.published().tables().getFirst().id();
        for (int crash = 0; crash < 2; crash++) {
            for (int i = random.nextInt(20, 60); i > 0; i--) {
                change(random);
                Environment.SYSTEM.sleep(Duration.ofMillis(10));
            }
            rig.stopCapture();
            rig.startCapture();
        }
        gate.open();
        Eventually.until("it is copied", () -> {
            change(random);
            return rig.report().serving();
        });
        rig.assertMirrored();
        for (int i = 0; i < 200; i++) {
            change(random);
            if (i % 50 == 0) {
                rig.sql(
                        "ALTER TABLE docs ADD c%d int DEFAULT 5; UPDATE docs SET n = n + 1 WHERE id %% 2 = 0"
                                .formatted(i),
                        "ALTER TABLE docs DROP c%d".formatted(i));
                rig.settled();
            }
        }

        Snapshot mirror = rig.assertMirrored();
        assertThat(mirror.tables().getFirst().id()).as("it was copied once").isEqualTo(id);
        FeedReplay.assertLeadsToTable(mirror, mirror.tables().getFirst());
        assertThat(rig.report().gauge("large_value_lookups_total").orElseThrow())
                .isPositive();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE docs SET n = n + 1 WHERE id < 30",
                "BEGIN; SAVEPOINT s; UPDATE docs SET n = n + 1 WHERE id < 9; COMMIT",
                "UPDATE docs SET a = large(), id = -id WHERE id = 1; UPDATE docs SET n = 1 WHERE id < 3"
            })
    void theMirrorIsNotReadForValuesThatTheSourceStillHas(String update) {
        rig.sql(DOCS);
        rig.start();
        rig.settled();
        CompletableFuture<Void> reads = rig.holdReadsOfRows();
        try {
            rig.sql(update, update);
            long end = rig.endOfLog();
            Eventually.until(
                    "the updates are published",
                    () -> Bookmark.of(Bookmark.newestCursor(rig.config(), rig.store)
                                            .orElseThrow())
                                    .commit()
                            > end);
        } finally {
            reads.complete(null);
        }

        rig.assertMirrored();
        assertThat(rig.report().gauge("large_value_lookups_total").orElseThrow())
                .isZero();
    }

    /** Each transaction replaces the value that it has just left out, so the source has it no more when capture asks. */
    @ParameterizedTest
    @MethodSource("seeds")
    void replacedValuesComeFromATrailingSnapshot(long seed) {
        var random = new Random(seed * 41 + version);
        rig.sql(DOCS, SIGNED);
        rig.start();
        long epoch = rig.epoch();
        Iterator<Integer> fresh = IntStream.rangeClosed(1, ROWS).iterator();
        List<Long> places = new ArrayList<>();
        int[] spared = {0};
        Eventually.until("ten replaced values have needed no look into the mirror", () -> {
            double lookups = rig.report().gauge("large_value_lookups_total").orElseThrow();
            rig.sql("UPDATE docs SET n = n + 1 WHERE id = %d; UPDATE docs SET a = large() WHERE id = %1$d"
                    .formatted(fresh.next()));
            rig.caughtUp();
            spared[0] += rig.report().gauge("large_value_lookups_total").orElseThrow() == lookups ? 1 : 0;
            return spared[0] == 10;
        });
        assertThat(rig.epoch()).as("capture has not resumed").isEqualTo(epoch);

        for (int i = 0; i < 150; i++) {
            change(random);
            places.add(rig.endOfLog());
            if (i % 30 == 0) {
                rig.caughtUp();
            }
        }
        rig.assertMirrored();
        assertSigned(places);
    }

    /** The mirror answers nothing until the end, so the hold lasts through all these changes. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aHeldTablesReplacedValuesComeFromThereToo(long seed) {
        var random = new Random(seed * 47 + version);
        rig.sql(DOCS, SIGNED);
        rig.set("source.max_table_wait", "1s");
        rig.start();
        rig.settled();
        CompletableFuture<Void> reads = rig.holdReadsOfRows();
        try {
            for (int id = 1; id <= 120; id++) {
                rig.sql("UPDATE docs SET n = n + 1 WHERE id = %d; UPDATE docs SET a = large() WHERE id = %1$d"
                        .formatted(id));
                if (id == 1) {
                    rig.awaitProblem("Holding public.docs");
                }
                change(random);
                if (id % 4 == 0) {
                    rig.caughtUp();
                }
            }
            Eventually.until("the source is read at a trailing snapshot", () -> {
                rig.sql("UPDATE docs SET n = n + 1 WHERE id = %d; UPDATE docs SET a = large() WHERE id = %1$d"
                        .formatted(random.nextInt(ROWS)));
                rig.caughtUp();
                return rig.report().gauge("large_value_snapshot_reads_total").orElseThrow() > 0;
            });
        } finally {
            reads.complete(null);
        }

        Snapshot mirror = rig.assertMirrored();
        assertThat(mirror.tables().getFirst().id())
                .as("it was not copied again")
                .isOne();
        FeedReplay.assertLeadsToTable(mirror, mirror.tables().getFirst());
        List<String> cells = FeedReplay.values(mirror, mirror.tables().getFirst()).stream()
                .map(value -> value instanceof Value.OfBytes(byte[] text) ? new String(text, UTF_8) : "null")
                .toList();
        assertThat(Lists.partition(cells, 5))
                .filteredOn(row -> !row.get(2).equals("null"))
                .hasSizeGreaterThan(ROWS)
                .allMatch(LargeValuesTest::isSigned);
    }

    @Test
    void theSourceIsNotScannedForAKeyWhoseOperatorIsAnExtensions() {
        rig.sql(DOCS, "CREATE EXTENSION citext; ALTER TABLE docs ALTER id TYPE citext");
        rig.start();
        rig.settled();

        rig.sql("UPDATE docs SET n = 1 WHERE id = '1'");

        rig.assertMirrored();
        Eventually.until(
                "the value has come from the mirror",
                () -> rig.report().gauge("large_value_lookups_total").orElseThrow() > 0);
    }

    /** A later change would hide a wrong value in the table, so each version of a row carries the start of its own. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noUpdateGetsTheValuesOfALaterOne(long seed) throws IOException {
        var random = new Random(seed * 37 + version);
        rig.sql(DOCS, SIGNED);
        rig.start();
        rig.settled();
        List<Long> places = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            rig.stopCapture(); // So that the source is far ahead, and no row is noted.
            for (int i = 0; i < 40; i++) {
                change(random);
                places.add(rig.endOfLog());
            }
            rig.startCapture();
            rig.assertMirrored();
        }

        assertSigned(places);
    }

    private void assertSigned(List<Long> places) {
        for (long place : places) {
            Snapshot then = rig.at(place);
            assertThat(MirrorRig.rows(then, then.tables().getFirst()))
                    .map(row -> Splitter.on('|').trimResults().splitToList(row))
                    .allMatch(LargeValuesTest::isSigned);
        }
    }

    private static boolean isSigned(List<String> row) {
        return row.get(4).strip().equals(row.get(2).substring(0, 32) + Ascii.truncate(row.get(3), 32, ""));
    }

    private void change(Random random) {
        var transaction = new StringJoiner("; ");
        int id = random.nextInt(4) == 0 ? ROWS - random.nextInt(3) : random.nextInt(ROWS);
        for (int i = random.nextInt(4); i >= 0; i--) {
            transaction.add(
                    switch (random.nextInt(9)) {
                        case 0 -> "UPDATE docs SET a = large() WHERE id = " + id;
                        case 1 ->
                            "UPDATE docs SET b = %s WHERE id = %d"
                                    .formatted(random.nextInt(4) == 0 ? "NULL" : "large()", id);
                        case 2 -> "DELETE FROM docs WHERE id = " + id;
                        case 3 -> "INSERT INTO docs (id) VALUES (%d) ON CONFLICT DO NOTHING".formatted(id);
                        case 4 ->
                            "DELETE FROM docs WHERE id = %d; UPDATE docs SET id = %1$d WHERE id = %d"
                                    .formatted(id, random.nextInt(ROWS));
                        default -> "UPDATE docs SET n = n + 1 WHERE id BETWEEN %d AND %1$d + 2".formatted(id);
                    });
        }
        rig.sql(transaction.toString());
    }

    @Test
    void aTableWithAKeyKeepsItsIdentityAndItsUpdatesWriteNoMoreLog() {
        rig.sql(DOCS, "CREATE PUBLICATION search FOR TABLE docs (id, n)", "CHECKPOINT", "UPDATE docs SET n = 1");
        long before = logOfUpdate();
        rig.start();
        assertThat(rig.query("SELECT relreplident FROM pg_class WHERE relname = 'docs'"))
                .containsExactly("d");

        assertThat(logOfUpdate()).isLessThan(before * 11 / 10);
        rig.assertMirrored();
    }

    @Test
    void aRowThatIsTooLargeStopsOnlyItsOwnTableUntilItIsGone() {
        rig.set("apply.heap", "150MB");
        rig.set("source.exclude_columns", "small.unwanted");
        rig.sql(
                "CREATE TABLE blobs (id int PRIMARY KEY, j jsonb, b text); CREATE TABLE small (id int PRIMARY KEY, unwanted text)");
        rig.start();
        rig.sql(
                "INSERT INTO blobs VALUES (1, '[]', repeat('abcdefghij', 1200000)); INSERT INTO small SELECT id, b FROM blobs");
        rig.awaitProblem(
                "public.blobs cannot be copied, and is tried again. A row has a value of 11 MB in the column b");
        Eventually.until("only the other table is served", () -> {
            Snapshot mirror = rig.published();
            return !MirrorRig.isReadable(mirror, MirrorRig.table(mirror, "blobs"))
                    && MirrorRig.rows(mirror, MirrorRig.table(mirror, "small")).equals(List.of("1"));
        });

        rig.sql("UPDATE blobs SET b = left(b, 5000000); ALTER TABLE small DROP unwanted");
        rig.assertMirrored();
    }

    /** In bytes, of the statement alone. */
    private long logOfUpdate() {
        return rig.query("EXPLAIN (ANALYZE, WAL) UPDATE docs SET n = n + 1").stream()
                .filter(line -> line.contains("WAL:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll(".*? bytes=(\\d+).*", "$1")))
                .max()
                .orElseThrow();
    }

    @Test
    void anIdentityIsChangedOnlyWhileItDoesNotTellTheKey() {
        rig.sql("""
                CREATE TABLE nothing (id int PRIMARY KEY, u int NOT NULL UNIQUE); ALTER TABLE nothing REPLICA IDENTITY NOTHING;
                CREATE TABLE other (id int PRIMARY KEY, u int NOT NULL UNIQUE); ALTER TABLE other REPLICA IDENTITY USING INDEX other_u_key;
                CREATE TABLE wider (id int PRIMARY KEY, u int NOT NULL, UNIQUE (u, id)); ALTER TABLE wider REPLICA IDENTITY USING INDEX wider_u_id_key;
                CREATE TABLE later (id int, u int)""");
        List<String> tables = List.of("later", "nothing", "other", "wider");
        String identities =
                "SELECT string_agg(relreplident::text, '' ORDER BY relname) FROM pg_class WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace";
        tables.forEach(table -> rig.sql("INSERT INTO %s VALUES (1, 1), (2, 2), (3, 3)".formatted(table)));
        rig.start();
        assertThat(rig.query(identities)).containsExactly("fdfi");
        rig.sql("ALTER TABLE later ADD PRIMARY KEY (id)");
        rig.assertMirrored();
        tables.forEach(table -> rig.sql(
                "UPDATE %s SET id = 4 WHERE id = 1; UPDATE %1$s SET u = 5 WHERE id = 2; DELETE FROM %1$s WHERE id = 3"
                        .formatted(table)));

        rig.assertMirrored();
        assertThat(rig.query(identities)).containsExactly("ddfi");
    }
}

package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a large table's copy, here a slow one, must not cost the database or the other tables. */
@Slow
class LargeCopyTest extends OnEachVersion {
    @ParameterizedTest
    @ValueSource(strings = {"PRIMARY KEY", ""})
    void itHoldsNoLockSnapshotOrLogAndNoOtherTableWaitsForIt(String key) {
        rig.sql(
                "CREATE TABLE large (id int %s, n int); INSERT INTO large SELECT generate_series(1, 200000), 0"
                        .formatted(key),
                "CREATE TABLE small AS SELECT 1 AS n");
        rig.set("source.copy_rate", "1000");
        rig.install();
        rig.startCapture();
        rig.awaitCopiedRows(500);
        rig.sql("INSERT INTO large VALUES (0, 0)", "CREATE TABLE later AS SELECT generate_series(1, 1000) AS n");
        String[] now = rig.query("SELECT pg_current_wal_lsn(), pg_current_xact_id()")
                .getFirst()
                .split("\\|", -1);

        Eventually.until(
                "the slot and all snapshots have moved on",
                () -> rig.query("""
                SELECT (SELECT bool_and(confirmed_flush_lsn > '%s') FROM pg_replication_slots WHERE database = current_database())
                  AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND backend_xmin::text::bigint <= %s)""".formatted(now[0], now[1])).equals(List.of("t")));
        rig.sql("BEGIN; SET LOCAL lock_timeout = '30s'; LOCK large; INSERT INTO small VALUES (2); COMMIT");
        Eventually.until("the small tables are served", () -> {
            rig.tick();
            Snapshot mirror = rig.published();
            return mirror.tables().stream()
                                    .filter(table -> MirrorRig.isReadable(mirror, table))
                                    .count()
                            == 2
                    && MirrorRig.rows(mirror, MirrorRig.table(mirror, "small")).size() == 2;
        });
        Snapshot mirror = rig.published();
        assertThat(MirrorRig.isReadable(mirror, MirrorRig.table(mirror, "large")))
                .isFalse();

        rig.sql("TRUNCATE large; INSERT INTO large VALUES (1, 1)");
        assertThat(MirrorRig.table(rig.assertMirrored(), "large")).isEqualTo(MirrorRig.table(mirror, "large"));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aTableThatHasOnlyGrownTakesNoDiskUntilItsRowsChange(long seed) {
        rig.sql("""
                CREATE TABLE events (id uuid PRIMARY KEY, n int);
                INSERT INTO events SELECT md5(n::text)::uuid, n FROM generate_series(1, 20000) n""");
        rig.set("source.copy_rate", "8000");
        CopyGate gate = rig.holdCopy("events", 60); // Half of it.
        rig.install();
        rig.startCapture();
        rig.awaitCopiedRows(5000);
        assertThat(rig.captureDisk().resolve("copied-keys")).doesNotExist();
        int id = rig.published().tables().getFirst().id();

        var random = new Random(seed * 43 + version);
        for (int i = 1; i <= 200; i++) {
            int n = i < 20 ? -random.nextInt(i) : random.nextInt(-i, 20_000);
            rig.sql(
                    "INSERT INTO events VALUES (md5('%d')::uuid, %1$d)".formatted(-i),
                    (random.nextBoolean() ? "UPDATE events SET n = 0" : "DELETE FROM events")
                            + " WHERE id = md5('%d')::uuid".formatted(n));
            if (i == 100) {
                rig.caughtUp();
                gate.open();
            }
        }

        Snapshot mirror = rig.assertMirrored();
        assertThat(mirror.tables().getFirst().id()).as("it was copied once").isEqualTo(id);
        FeedReplay.assertLeadsToTable(mirror, mirror.tables().getFirst());
    }

    /** Only equal rows can make the first sweep take out the wrong one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeylessTableIsCopiedInPiecesWhileItsRowsChange(boolean hasEqualRows) {
        rig.sql("CREATE TABLE bag AS SELECT i %% %d AS id, 0 AS n FROM generate_series(1, 20000) i"
                .formatted(hasEqualRows ? 100 : 20_000));
        rig.set("source.copy_rate", "15000");
        rig.install();
        rig.startCapture();
        var random = new Random(version);
        Eventually.until("it is copied", () -> {
            String row = "ctid = '(%d,%d)'".formatted(random.nextInt(88), random.nextInt(1, 200));
            rig.sql(random.nextBoolean() ? "UPDATE bag SET n = 1 - n WHERE " + row : "DELETE FROM bag WHERE " + row);
            return rig.report().serving();
        });

        Snapshot mirror = rig.assertMirrored();
        FeedReplay.assertLeadsToTable(mirror, mirror.tables().getFirst());
        if (!hasEqualRows) {
            assertThat(mirror.tables().getFirst().id())
                    .as("it starts over at most for its first delete")
                    .isLessThanOrEqualTo(2);
        }
    }

    @Test
    void aDamagedIndexOfRowsIsBuiltAgain() throws IOException {
        rig.sql("CREATE TABLE bag AS SELECT generate_series(1, 500) AS id");
        rig.start();
        rig.sql("DELETE FROM bag WHERE id = 1");
        rig.assertMirrored();
        rig.stopCaptureButKeepItsDisk();
        Path pointer = rig.captureDisk().resolve("row-index/CURRENT");
        Files.writeString(pointer, Files.readString(pointer).replace('M', 'L'));
        rig.sql("DELETE FROM bag WHERE id = 2");
        rig.startCapture();

        rig.assertMirrored();
    }

    @Test
    void aKeylessTableIsNotReadAgainWhenCaptureResumes() {
        rig.sql("CREATE TABLE bag AS SELECT i % 50 AS id, 0 AS n FROM generate_series(1, 500) i");
        rig.start();
        var random = new Random(version);
        for (int resume = 0; resume < 4; resume++) {
            for (int change = 0; change < 60; change++) {
                rig.sql("UPDATE bag SET n = 1 - n WHERE id = %d".formatted(random.nextInt(50)));
                if (change == 20) {
                    rig.assertMirrored();
                    assertThat(rig.report().gauge("row_index_loads_total")).hasValue(resume == 0 ? 1 : 0);
                }
            }
            rig.stopCaptureButKeepItsDisk();
            rig.startCapture();
        }

        assertThat(rig.assertMirrored().tables().getFirst().id()).isEqualTo(1);
    }
}

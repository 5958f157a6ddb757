package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Gauges;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One statement that changes many rows, for each of which capture must look something up.  */
@Slow
class BulkChangeTest extends OnEachVersion {
    @Test
    void theUpdatesOfAStreamedTransactionShareTheirLooksIntoTheMirror() throws IOException {
        rig.sql("""
                CREATE TABLE docs (id uuid PRIMARY KEY, archived boolean, body text) PARTITION BY HASH (id);
                ALTER TABLE docs ALTER body SET STORAGE EXTERNAL;
                CREATE TABLE even PARTITION OF docs FOR VALUES WITH (MODULUS 2, REMAINDER 0);
                CREATE TABLE odd PARTITION OF docs FOR VALUES WITH (MODULUS 2, REMAINDER 1);
                INSERT INTO docs SELECT md5(g::text)::uuid, false, repeat(md5(g::text), 80) FROM generate_series(1, 2000) g""");
        rig.start();
        rig.stopCapture();
        rig.startCapture();
        rig.sql("UPDATE docs SET archived = true");

        rig.assertMirrored();
        assertThat(rig.report().gauge("streamed_changes_total").orElseThrow()).isPositive();
        assertThat(lookups()).isEqualTo(1);
    }

    /** The later updates name their rows by the new key, and leave the old one's column empty. */
    @ParameterizedTest
    @ValueSource(ints = {3, 1000})
    void theLookAheadPassesOverUpdatesUnderAnotherKey(int rows) throws IOException {
        rig.sql("""
                CREATE TABLE docs (id int PRIMARY KEY, code int NOT NULL, archived boolean, body text);
                ALTER TABLE docs ALTER body SET STORAGE EXTERNAL;
                INSERT INTO docs SELECT g, g, false, repeat(md5(g::text), 80) FROM generate_series(1, %d) g""".formatted(rows));
        rig.start();
        rig.stopCapture();
        rig.startCapture();
        rig.sql("""
                UPDATE docs SET archived = true;
                ALTER TABLE docs DROP CONSTRAINT docs_pkey, ADD PRIMARY KEY (code);
                UPDATE docs SET code = -code""");

        rig.assertMirrored();
    }

    @Test
    void theUpdatesThatAResumedCopyHasHeldShareTheirLooks() throws IOException {
        assertThat(lookupsAfterResumingACopy(400)).isLessThan(10);
    }

    @Test
    void laterUpdatesOfATableUnderCopyShareTheirLooks() throws IOException {
        assertThat(lookupsAfterResumingACopy(1)).as("looks into the mirror").isLessThan(10);
    }

    /** Of 400 updates, the first few are held while the copy reads its keys, and the others come after that. */
    private double lookupsAfterResumingACopy(int held) throws IOException {
        // With such a key, the values must come from the mirror.
        rig.sql("""
                CREATE EXTENSION citext;
                CREATE TABLE docs (id int, archived boolean, body text, name citext PRIMARY KEY) WITH (fillfactor = 11);
                ALTER TABLE docs ALTER body SET STORAGE EXTERNAL;
                INSERT INTO docs SELECT g, false, repeat(md5(g::text), 80), g::text FROM generate_series(1, 1000) g""");
        rig.set("source.copy_rate", "8000");
        CopyGate gate = rig.holdCopy("docs", 50);
        rig.install();
        rig.startCapture();
        rig.awaitCopiedRows(400);
        rig.stopCapture();
        rig.sql("UPDATE docs SET archived = true WHERE id <= " + held);
        long end =
                Long.parseLong(rig.query("SELECT pg_current_wal_lsn() - '0/0'").getFirst());
        CompletableFuture<Void> keys = rig.holdReadsOfRows();
        try {
            rig.startCapture();
            Eventually.until(
                    "the updates have come",
                    () -> rig.report().gauge(Gauges.CAPTURED_POSITION).orElse(0) > end);
        } finally {
            keys.complete(null);
        }
        Eventually.until("they are passed on", () -> lookups() > 0);
        rig.sql("UPDATE docs SET archived = true WHERE id <= 400 AND id > " + held);
        gate.open();

        rig.assertMirrored();
        return lookups();
    }

    private double lookups() {
        return rig.report().gauge("large_value_lookups_total").orElseThrow();
    }

    /** Stepping over the rows that went before would take five billion steps, for either half. */
    @Test
    void manyRowsWithoutAKeyAreDeletedWhetherEqualOrNot() {
        rig.sql("CREATE TABLE hits AS SELECT greatest(1, g) AS n FROM generate_series(-100000, 100000) g");
        rig.start();
        rig.sql(
                "DELETE FROM hits; INSERT INTO hits VALUES (1), (1)",
                "DELETE FROM hits WHERE ctid = (SELECT min(ctid) FROM hits)");
        assertThat(rig.contents().get("hits")).containsExactly("1");
    }
}

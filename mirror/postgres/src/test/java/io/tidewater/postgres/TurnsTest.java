package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Senders that take turns beside a long transaction. The table has no key, so a commit that came twice would show. */
@Slow
class TurnsTest extends OnEachVersion {
    private static final String COPIES = "FROM pg_replication_slots WHERE temporary AND database = current_database()";

    @Test
    void everyCommitComesOnceThoughTheTurnPassesAndSendersAreEnded() throws SQLException {
        rig.set("source.catch_up_backlog", "256kB");
        rig.sql(
                "CREATE TABLE t (n int, body text); ALTER TABLE t ALTER body SET STORAGE EXTERNAL",
                "CREATE TABLE drafts (LIKE t)");
        rig.start();
        int id = MirrorRig.table(rig.settled(), "t").id();
        try (Connection open = rig.connect()) {
            open.createStatement().execute("BEGIN; INSERT INTO drafts VALUES (-1, 'first')");
            writeUntilTheTurnPasses();
            rig.sql("ALTER TABLE t ADD later int DEFAULT 7", "SELECT pg_terminate_backend(active_pid) " + COPIES);
            writeUntilTheTurnPasses();
            long end = rig.endOfLog();
            awaitSlot("confirmed_flush_lsn - '0/0' > " + end);
            open.createStatement().execute("INSERT INTO drafts VALUES (-2, 'last'); COMMIT");
            awaitSlot("restart_lsn - '0/0' > %d AND NOT EXISTS (SELECT %s)".formatted(end, COPIES));
        }

        assertThat(MirrorRig.table(rig.settled(), "t").id()).as("no new copy").isEqualTo(id);
        rig.assertDigestsMatch();
    }

    private void writeUntilTheTurnPasses() {
        double before = turns();
        Eventually.until("another sender has the turn", () -> {
            rig.caughtUp();
            rig.sql("""
                    DO $$ BEGIN FOR i IN 1..500 LOOP
                      INSERT INTO t SELECT g, CASE WHEN g = 1 AND i % 100 = 0 THEN repeat('x', 100000) END FROM generate_series(1, 200) g;
                      COMMIT;
                    END LOOP; END $$""");
            return turns() > before;
        });
    }

    private double turns() {
        return rig.report().gauge("sender_turns_total").orElseThrow();
    }

    private void awaitSlot(String condition) {
        Eventually.until(
                "the mirror's slot has " + condition,
                () -> !rig.query(
                                "SELECT 1 FROM pg_replication_slots WHERE NOT temporary AND database = current_database() AND "
                                        + condition)
                        .isEmpty());
    }
}

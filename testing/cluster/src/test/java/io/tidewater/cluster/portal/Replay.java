package io.tidewater.cluster.portal;

import io.tidewater.base.Environment;
import io.tidewater.bench.portal.Visit;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Checks answers that the mirror gave while the writers ran. A copy of the primary from before those writes replays its
 * log up to an answer's position, and is asked there. It shares nothing with the mirror.
 */
final class Replay implements AutoCloseable {
    private final int mostAtAPosition;
    private final TestPostgres copy;
    private final List<List<Visit.Answer>> kept = new ArrayList<>();

    Replay(Primary primary, int mostAtAPosition) {
        this.mostAtAPosition = mostAtAPosition;
        copy = primary.postgres().baseBackup("--write-recovery-conf", "--create-slot", "--slot=replay");
        copy.configure("recovery_target_inclusive = off", "recovery_target_action = pause");
    }

    /** Visits must come in the order in which they happened. */
    void keep(Visit visit) {
        List<Visit.Answer> answers = visit.answersAtOnePosition();
        if (!answers.isEmpty()) {
            kept.add(answers.stream().limit(mostAtAPosition).toList());
        }
    }

    void check(Checks checks) throws SQLException {
        for (List<Visit.Answer> answers : kept) {
            long position = answers.getFirst().rows().position().orElseThrow();
            copy.configure("recovery_target_lsn = '%s'"
                    .formatted(LogSequenceNumber.valueOf(position).asString()));
            copy.start();
            while (!copy.client("psql", "-XAtc", "SELECT pg_get_wal_replay_pause_state()", copy.url(Primary.DATABASE))
                    .startsWith("paused")) {
                Environment.SYSTEM.sleep(Duration.ofMillis(200));
            }
            checks.confirm(answers, Address.of(copy));
            copy.stop();
        }
        kept.clear();
    }

    @Override
    public void close() throws IOException {
        copy.close();
    }
}

package io.tidewater.bench.scenario;

import io.tidewater.bench.Run;
import io.tidewater.bench.Scenario;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.measure.Phase;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Steady traffic and dashboards, with the gates that make a run count. */
public record MainJob(Duration duration) implements Scenario {
    /** Short enough that cleanup runs, and that a run fits a small disk. */
    static final Map<String, String> SHORT_RETENTION = Map.of("tables.retention", "30s", "changes.retention", "1m");

    private static final double MIN_ACKNOWLEDGED = 0.99;
    private static final double MAX_COMMIT_P99_MS = 100;
    private static final double MAX_STALENESS_MS = 30_000;
    /** Peaks of a sawtooth differ by chance, so flat means within this factor, plus a little. */
    private static final double FLAT = 1.5;

    @Override
    public Map<String, String> settings() {
        return SHORT_RETENTION;
    }

    @Override
    public void play(Run run) throws SQLException {
        long from = Micros.now();
        run.phase("measured", duration);
        long quarter = Micros.of(duration) / 4;
        run.window("third quarter", from + 2 * quarter, from + 3 * quarter);
        run.window("last quarter", from + 3 * quarter, from + 4 * quarter);
    }

    /** The gates that one phase decides. */
    static List<String> missedIn(Phase all) {
        List<String> missed = new ArrayList<>();
        if (all.acknowledgedShare() < MIN_ACKNOWLEDGED) {
            missed.add(
                    "Only %.1f%% of the offered commits were acknowledged.".formatted(100 * all.acknowledgedShare()));
        }
        if (all.commitMs().p99() > MAX_COMMIT_P99_MS) {
            missed.add("Commit p99 was %.0f ms.".formatted(all.commitMs().p99()));
        }
        if (all.stalenessMs().max() > MAX_STALENESS_MS) {
            missed.add("A commit took %.0f ms to be read."
                    .formatted(all.stalenessMs().max()));
        }
        if (all.failedQueries() > 0) {
            missed.add(all.failedQueries() + " queries failed.");
        }
        all.history().forEach((query, figures) -> {
            if (figures.timedOut() + figures.failed() > 0) {
                missed.add("%s: %s.".formatted(query, figures));
            }
        });
        return missed;
    }

    @Override
    public List<String> missedGates(List<Phase> phases) {
        Phase all = phases.getFirst();
        List<String> missed = new ArrayList<>(missedIn(all));
        Phase before = phases.get(1);
        Phase after = phases.get(2);
        // The slack is a second of log, an apply round of rows, and ten seconds of objects.
        requireFlat(
                missed,
                "source backlog",
                before.peakSourceBacklogBytes(),
                after.peakSourceBacklogBytes(),
                all.rowsPerSecond() * 100 + (1 << 20));
        requireFlat(
                missed, "pending rows", before.peakPendingRows(), after.peakPendingRows(), all.rowsPerSecond() * 10);
        requireFlat(missed, "object count", before.peakStoreObjects(), after.peakStoreObjects(), 150);
        return missed;
    }

    private static void requireFlat(List<String> missed, String what, long before, long after, long slack) {
        if (after > before * FLAT && after > before + slack) {
            missed.add("The %s grew from %,d to %,d over the second half.".formatted(what, before, after));
        }
    }
}

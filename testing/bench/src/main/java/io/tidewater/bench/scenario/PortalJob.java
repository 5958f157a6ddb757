package io.tidewater.bench.scenario;

import io.tidewater.bench.Run;
import io.tidewater.bench.Scenario;
import io.tidewater.bench.measure.Phase;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The main job's gates, and one for the tenants' waits. */
public record PortalJob(MainJob job) implements Scenario {
    private static final double MAX_P99_MS = 100;

    @Override
    public Map<String, String> settings() {
        return job.settings();
    }

    @Override
    public void play(Run run) throws SQLException {
        job.play(run);
    }

    @Override
    public List<String> missedGates(List<Phase> phases) {
        List<String> missed = new ArrayList<>(job.missedGates(phases));
        double p99 = phases.getFirst().dashboardMs().p99();
        if (p99 > MAX_P99_MS) {
            missed.add("The dashboards' p99 was %.0f ms.".formatted(p99));
        }
        return missed;
    }
}

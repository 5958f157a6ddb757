package io.tidewater.bench.scenario;

import io.tidewater.bench.Run;
import io.tidewater.bench.Scenario;
import io.tidewater.bench.measure.Phase;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The main job's gates, and one for the tenants' waits.
 *
 * @param steps the tenants' queries a second. Each lasts the job's time, and is judged by itself.
 */
public record PortalJob(MainJob job, List<Integer> steps) implements Scenario {
    private static final double MAX_P99_MS = 100;

    @Override
    public Map<String, String> settings() {
        return job.settings();
    }

    @Override
    public void play(Run run) throws SQLException {
        if (steps.size() == 1) {
            job.play(run);
            return;
        }
        for (int step = 0; step < steps.size(); step++) {
            run.phase("step %d at %d".formatted(step + 1, steps.get(step)), job.duration());
        }
    }

    @Override
    public List<String> missedGates(List<Phase> phases) {
        if (steps.size() == 1) {
            return withWaits(job.missedGates(phases), phases.getFirst());
        }
        return phases.stream()
                .flatMap(step -> withWaits(MainJob.missedIn(step), step).stream()
                        .map(gate -> "In %s: %s".formatted(step.name(), gate)))
                .toList();
    }

    private static List<String> withWaits(List<String> others, Phase phase) {
        List<String> missed = new ArrayList<>(others);
        double p99 = phase.dashboardMs().p99();
        if (p99 > MAX_P99_MS) {
            missed.add("The dashboards' p99 was %.0f ms.".formatted(p99));
        }
        return missed;
    }
}

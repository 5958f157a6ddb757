package io.tidewater.bench.scenario;

import io.tidewater.base.Environment;
import io.tidewater.bench.Run;
import io.tidewater.bench.Scenario;
import io.tidewater.bench.dashboard.Analysts;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.measure.Figures;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Adds analysts step by step, until the dashboards' p99 passes a second. */
public record Ramp(Duration step) implements Scenario {
    private static final List<Integer> MULTIPLES = List.of(1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 16, 20, 24, 32);
    private static final double MAX_P99_MS = 1000;
    private static final double MIN_ANSWERED = 0.95;
    private static final Duration SETTLING = Duration.ofSeconds(3);

    @Override
    public Map<String, String> settings() {
        return MainJob.SHORT_RETENTION;
    }

    @Override
    public void play(Run run) throws SQLException {
        run.result("most_analysts_under_1s", 0);
        for (int multiple : MULTIPLES) {
            int analysts = multiple * run.workload().analysts();
            run.addAnalysts(analysts);
            Environment.SYSTEM.sleep(SETTLING);
            long from = Micros.now();
            run.phase(analysts + " analysts", step);
            List<Analysts.Read> reads = run.analysts().reads().stream()
                    .filter(read -> read.ended() >= from)
                    .toList();
            // A read that is still waiting has not been recorded.
            if (reads.size() < MIN_ANSWERED * analysts * step.toSeconds()
                    || reads.stream().anyMatch(read -> read.position().isEmpty())
                    || Figures.waits(reads.stream()).p99() > MAX_P99_MS) {
                return;
            }
            run.result("most_analysts_under_1s", analysts);
        }
    }
}

package io.tidewater.bench.measure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterStatus;
import io.tidewater.base.Json;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Ledger;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.kestrel.TestLedger;
import io.tidewater.bench.kestrel.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FiguresTest {
    @Test
    void aSourceThatIsAWholePhaseBehindIsCreditedWithWhatItAcknowledged() {
        Ledger ledger = TestLedger.overloaded(600);
        var timeline = new Timeline();
        timeline.record(Json.parse("""
                {"healthy": true, "apply_paused": false, "problems": [], "nodes": []}""".getBytes(UTF_8), ClusterStatus.class));
        var facts = new Facts(new Workload(1, 1000, 1, 0, 5, Set.of(), Duration.ofSeconds(1)));
        long from = ledger.acknowledgedAt(0);

        Phase phase = new Figures(ledger, facts, List.of(), List.of(), timeline)
                .of("measured", from, from + 60 * Micros.SECOND);

        assertThat(phase.commitsPerSecond()).isEqualTo(10);
        assertThat(phase.commitMs().p50()).isGreaterThan(59_000);
        assertThat(phase.acknowledgedShare()).isZero();
    }
}

package io.tidewater.bench.portal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.kestrel.Tenants;
import java.util.List;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class PortalOptionsTest {
    @Test
    void aModelsLoadRisesInTheWarmUpAndThenGoesThroughItsSteps() {
        var options = new PortalOptions(List.of(1600, 16_000, 3200), 30_000, 20_000, 5, 1, new Tenants(16));

        assertThat(DoubleStream.of(0, 10, 49.9, 50, 79.9, 80, 1000).map(options::rateAt))
                .containsExactly(10.0, 100.0, 100.0, 1000.0, 1000.0, 200.0, 200.0);
    }
}

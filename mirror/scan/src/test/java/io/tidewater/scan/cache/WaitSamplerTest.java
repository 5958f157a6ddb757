package io.tidewater.scan.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WaitSamplerTest {
    @Test
    void aQuickCallDoesNotHideOneThatHangs() {
        var environment = new SeededEnvironment(1);
        var sampler = new WaitSampler(environment);

        Duration seen = sampler.call(() -> {
            environment.sleep(Duration.ofSeconds(1));
            var _ = sampler.call(() -> true);
            return sampler.waited();
        });

        assertThat(seen).isEqualTo(Duration.ofSeconds(1));
        assertThat(sampler.waited()).isZero();
    }
}

package io.tidewater.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Supplier;
import com.google.common.base.Suppliers;
import com.google.common.collect.ForwardingMap;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstUpTest {
    @Test
    void ofTwoAtOnceTheLaterUsesTheEarliersCluster(@TempDir Path dir) {
        Supplier<LocalCluster> earlier = Suppliers.memoize(() -> prepare(dir, Map.of()));
        // The settings are first read once the folder has been found empty.
        LocalCluster later = prepare(dir, new ForwardingMap<>() {
            @Override
            protected Map<String, String> delegate() {
                var _ = earlier.get();
                return Map.of();
            }
        });
        assertThat(later.config().id()).isEqualTo(earlier.get().config().id());
    }

    private static LocalCluster prepare(Path dir, Map<String, String> settings) {
        return LocalCluster.prepare(dir, new ClusterPlan(Map.of(), Optional.empty(), settings));
    }
}

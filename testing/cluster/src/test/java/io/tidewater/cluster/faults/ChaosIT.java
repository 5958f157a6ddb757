package io.tidewater.cluster.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.TestCluster;
import io.tidewater.cluster.TestCluster.Output;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChaosIT {
    @Test
    void everyPromiseHoldsThroughAFewFaults(@TempDir Path dir) {
        TestCluster.assumeCoresForTenNodes();
        try (var cluster = new TestCluster(dir)) {
            Output output = cluster.run(
                            "chaos --seed 1 --faults 5 --fault kill,pause,empty_disk,old_disk --rate 30 --giant-rows 20k")
                    .succeeded();

            assertThat(output.out())
                    .contains("\"faults\":5,", "\"acknowledged\":", "\"iceberg\":", "\"failed_checks\":[]");
        }
    }
}

package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.tidewater.cli.TestCluster.Output;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChaosIT {
    /** Two cores cannot restart nodes of a ten-node cluster within the 30 s that the checks allow, so this has five. */
    private static final String RUN = "chaos --seed 1 --faults 5 --fault kill,pause,empty_disk,old_disk --rate 30"
            + " --giant-rows 20k --store-nodes 1 --source-nodes 1 --apply-nodes 1";

    @Test
    void everyPromiseHoldsThroughAFewFaults(@TempDir Path dir) {
        var command = new ProcessBuilder(TestCluster.ROOT.resolve("tidewater").toString());
        command.command().addAll(Splitter.on(' ').splitToList(RUN));
        command.command().addAll(List.of("--dir", dir.toString()));
        // Nodes that live for seconds never earn back the optimising compiler's time.
        command.environment().put("JAVA_TOOL_OPTIONS", "-XX:TieredStopAtLevel=1");

        try (var _ = new TestCluster(dir)) {
            Output output = TestCluster.execute(command).succeeded();

            assertThat(output.out()).contains("\"faults\":5,", "\"acknowledged\":", "\"failed_checks\":[]");
        }
    }
}

package io.tidewater.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterStatus;
import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.NodeReport;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpProgressTest {
    private static final String ADVICE = "If they are lost for good, start this node with --accept-data-loss.";

    @Test
    void aNodeThatIsStartingIsNotTakenForLost() {
        assertThat(causesBeside(NodeStatus.STARTING)).containsExactly("capture-1: The password is wrong.");
        assertThat(causesBeside("It is down.")).contains("store-1: " + ADVICE, "store-2: It is down.");
    }

    private static List<String> causesBeside(String silence) {
        return UpProgress.causes(ClusterStatus.of(List.of(
                NodeStatus.of(node(Role.STORE, 1), new NodeReport(false, false, List.of(ADVICE))),
                NodeStatus.silent(node(Role.STORE, 2), 1L, silence),
                NodeStatus.of(
                        node(Role.CAPTURE, 1), new NodeReport(false, false, List.of("The password is wrong."))))));
    }

    private static NodeSpec node(Role role, int number) {
        return new NodeSpec(role + "-" + number, role, "127.0.0.1", 1, Path.of("unused"));
    }
}

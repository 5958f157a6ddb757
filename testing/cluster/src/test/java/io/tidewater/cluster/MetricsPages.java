package io.tidewater.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.tidewater.base.AdminClient;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.NodeSpec;
import java.io.IOException;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Reads {@code /metrics} as Prometheus does. */
public final class MetricsPages {
    private MetricsPages() {}

    /** The lines of all nodes' pages, each of which must pass {@code promtool check metrics}. */
    public static List<String> checked(TestCluster cluster) throws IOException {
        ClusterConfig config = cluster.local().config();
        List<String> lines = new ArrayList<>();
        for (NodeSpec node : config.nodes()) {
            URL address = new AdminClient(config).uri(node).resolve("/metrics").toURL();
            String page = Resources.toString(address, StandardCharsets.UTF_8);
            cluster.client("bash", "-c", "printf %s \"$0\" | promtool check metrics", page)
                    .succeeded();
            assertThat(page).as(node.name()).contains("\ntidewater_serving ").doesNotContain("NaN");
            lines.addAll(page.lines().toList());
        }
        return lines;
    }
}

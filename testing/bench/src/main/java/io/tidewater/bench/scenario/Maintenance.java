package io.tidewater.bench.scenario;

import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.Environment;
import io.tidewater.base.Role;
import io.tidewater.bench.Cluster;
import io.tidewater.bench.Run;
import io.tidewater.bench.Scenario;
import io.tidewater.bench.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Migrations, a rolling restart of the query nodes and, if there are five or more, the death of two at once. */
public record Maintenance(Duration phase) implements Scenario {
    private static final int SURVIVES_TWO = 5;
    private static final List<String> MIGRATIONS = List.of(
            "ALTER TABLE line_items ADD COLUMN hazard_class integer",
            "ALTER TABLE invoices ADD COLUMN currency text DEFAULT 'GBP'",
            "CREATE TABLE customs_forms (id bigint PRIMARY KEY, body text)",
            "ALTER TABLE invoices RENAME COLUMN currency TO currency_code",
            "ALTER TABLE line_items DROP COLUMN hazard_class");

    @Override
    public Map<String, String> settings() {
        return MainJob.SHORT_RETENTION;
    }

    @Override
    public Duration patience() {
        return Duration.ofSeconds(2);
    }

    @Override
    public void play(Run run) throws SQLException {
        Cluster cluster = run.cluster();
        List<String> nodes = cluster.status().nodes().stream()
                .filter(node -> node.role() == Role.QUERY)
                .map(NodeStatus::name)
                .toList();
        run.phase("no fault", phase);
        run.phase("migrations", () -> {
            try (Connection source = cluster.source()) {
                for (String migration : MIGRATIONS) {
                    Sql.run(source, migration);
                    Environment.SYSTEM.sleep(phase.dividedBy(2));
                }
            }
        });
        if (nodes.size() > 1) {
            run.phase(
                    "rolling restart",
                    () -> nodes.forEach(node -> {
                        cluster.stop(node);
                        cluster.start(node);
                        Environment.SYSTEM.sleep(phase.dividedBy(3));
                    }));
        }
        if (nodes.size() >= SURVIVES_TWO) {
            run.phase("two killed", () -> {
                nodes.subList(0, 2).parallelStream().forEach(cluster::kill);
                Environment.SYSTEM.sleep(phase.dividedBy(2));
                nodes.subList(0, 2).forEach(cluster::start);
                Environment.SYSTEM.sleep(phase.dividedBy(2));
            });
        }
    }
}

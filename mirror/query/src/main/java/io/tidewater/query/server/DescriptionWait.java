package io.tidewater.query.server;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.NodeReport;
import io.tidewater.follow.Database;
import io.tidewater.follow.Mirror;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Description;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Names the wait of reads for tables that an earlier release stored without a {@link Description}. The node counts as
 * serving all the same, since it is upgraded before the capture that ends the wait.
 */
public final class DescriptionWait {
    private DescriptionWait() {}

    /** The mirror's report, with that wait among its problems. */
    public static NodeReport report(ClusterConfig config, Mirror mirror) {
        Predicate<Attributes> waits = Description.isAwaited(config).and(Description::isAbsent);
        List<String> waiting = Stream.of(Database.values())
                .filter(database -> mirror.latest(database)
                        .filter(now -> !now.tables().isEmpty() && waits.test(now.database()))
                        .isPresent())
                .map(database -> database.name().toLowerCase(Locale.ROOT))
                .toList();
        NodeReport report = mirror.report();
        if (waiting.isEmpty()) {
            return report;
        }
        String problem = "Reads of %s wait, because %s. %s"
                .formatted(String.join(" and ", waiting), Description.LACKING, Description.REMEDY);
        return new NodeReport(
                report.serving(),
                report.leader(),
                Stream.concat(report.problems().stream(), Stream.of(problem)).toList());
    }
}

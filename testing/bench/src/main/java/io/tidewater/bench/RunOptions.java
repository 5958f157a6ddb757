package io.tidewater.bench;

import io.tidewater.bench.dashboard.HistoryQuery;
import io.tidewater.bench.portal.PortalOptions;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * How a workload is run.
 *
 * @param training queries with other parameters, before any traffic
 * @param drivers the machines that drive the analysts, if this one does not
 * @param timelineFile gets one line of figures for each second
 * @param queryLog gets one line for each of the portal's queries
 * @param checksPortal whether a PostgreSQL of this machine is asked the portal's sampled queries again
 * @param isLoaded whether the cluster has the starting rows already
 * @param beforeTraffic runs once the training has ended
 */
public record RunOptions(
        Duration training,
        Duration warmUp,
        Set<HistoryQuery> historyQueries,
        Duration historyTimeout,
        List<InetSocketAddress> drivers,
        Optional<Path> timelineFile,
        Optional<Path> queryLog,
        Optional<PortalOptions> portal,
        boolean checksPortal,
        boolean isLoaded,
        Runnable beforeTraffic) {
    /** Dashboards and the portal from the first moment, on a machine that may have no PostgreSQL. */
    public static RunOptions untrained(PortalOptions portal) {
        return new RunOptions(
                Duration.ZERO,
                Duration.ZERO,
                Set.of(),
                Duration.ZERO,
                List.of(),
                Optional.empty(),
                Optional.empty(),
                Optional.of(portal),
                false,
                false,
                () -> {});
    }
}

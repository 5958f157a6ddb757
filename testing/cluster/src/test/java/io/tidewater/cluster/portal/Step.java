package io.tidewater.cluster.portal;

import io.tidewater.bench.measure.Spread;
import java.util.List;
import java.util.Map;

/**
 * The figures of one stretch at one rate.
 *
 * @param cpuMsPerQuery all of the server's CPU, following the writes included, for each answered query
 * @param lagSeconds the longest that a commit took to show, of a series with hardly a gap
 * @param residentMegabytes the server's memory at the end, with its children's. What they share counts once
 * @param answered the tenants' queries that did not fail
 * @param largest tenants 1 to 100, who are among {@code tenants} too
 */
record Step(
        String name,
        int qps,
        boolean collapsed,
        long answeredPerSecond,
        Map<String, Long> failed,
        double cpuMsPerQuery,
        double serverCoresBusy,
        double otherNodesCoresBusy,
        long commitsPerSecond,
        double lagSeconds,
        long residentMegabytes,
        Spread tenants,
        Spread answered,
        Spread largest,
        Spread novel,
        Spread analysts,
        List<String> costliest) {

    String describe() {
        return """
                %s, %,d queries/s%s: %.2f ms of CPU each, %.1f cores and %.1f in other nodes, %,d commits/s, lag %.1f s, %,d MB, failed %s
                  tenants   %s%s
                  largest   %s
                  novel     %s
                  analysts  %s
                  costliest %s""".formatted(
                        name,
                        qps,
                        collapsed ? " (collapsed)" : "",
                        cpuMsPerQuery,
                        serverCoresBusy,
                        otherNodesCoresBusy,
                        commitsPerSecond,
                        lagSeconds,
                        residentMegabytes,
                        failed,
                        tenants,
                        failed.isEmpty() ? "" : "; %,d answered a second, %s".formatted(answeredPerSecond, answered),
                        largest,
                        novel,
                        analysts,
                        String.join(", ", costliest));
    }
}

package io.tidewater.bench.measure;

import io.tidewater.bench.dashboard.HistoryQuery;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The figures of the commits and queries that were due in one stretch of a run.
 *
 * @param commitsPerSecond those that were acknowledged in it, whenever they were due
 * @param writeOutageMs the longest time without an acknowledgement
 * @param stalenessMs from a commit's acknowledgement to the end of the first read that holds it
 */
public record Phase(
        String name,
        double seconds,
        long commitsPerSecond,
        long rowsPerSecond,
        double acknowledgedShare,
        Spread commitMs,
        long writeOutageMs,
        long queries,
        long failedQueries,
        Spread dashboardMs,
        List<Spread> panelMs,
        Map<HistoryQuery, HistoryFigures> history,
        Spread stalenessMs,
        Map<String, Double> cores,
        double objectsPerSecond,
        long storeRequestsPerMillionRows,
        long bytesWrittenPerMillionRows,
        long peakSourceBacklogBytes,
        long peakPendingRows,
        long peakStoreObjects,
        long peakStoreBytes,
        Map<String, Long> peakMemoryMb) {

    public String describe() {
        return String.join(
                "\n",
                "%s (%.0f s)".formatted(name, seconds),
                "  commits     %,d/s (%,d rows/s), %.2f%% acknowledged; %s; longest gap %,d ms"
                        .formatted(commitsPerSecond, rowsPerSecond, 100 * acknowledgedShare, commitMs, writeOutageMs),
                "  dashboards  %,d queries, %,d failed; %s".formatted(queries, failedQueries, dashboardMs),
                (panelMs.stream().allMatch(panel -> panel.max() == 0)
                                ? ""
                                : "  panels      p50 %s, p99 %s\n"
                                        .formatted(
                                                panelMs.stream()
                                                        .map(Spread::p50)
                                                        .toList(),
                                                panelMs.stream()
                                                        .map(Spread::p99)
                                                        .toList()))
                        + history.entrySet().stream()
                                .map(query -> "  %-12s%s\n".formatted(query.getKey(), query.getValue()))
                                .collect(Collectors.joining())
                        + "  staleness   " + stalenessMs,
                "  cores       " + cores,
                "  store       %.1f objects/s; %,d requests and %,d bytes for each million rows"
                        .formatted(objectsPerSecond, storeRequestsPerMillionRows, bytesWrittenPerMillionRows),
                "  peaks       %,d backlog bytes, %,d rows pending, %,d objects of %,d bytes; memory in MB %s"
                        .formatted(
                                peakSourceBacklogBytes,
                                peakPendingRows,
                                peakStoreObjects,
                                peakStoreBytes,
                                peakMemoryMb));
    }
}

package io.tidewater.bench.measure;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Strings;
import io.tidewater.base.Role;
import io.tidewater.bench.portal.PortalFigures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where a run's time went: before the traffic, and in each of its phases. */
public record TimeTable(List<Stage> stages, List<Step> steps) {
    /**
     * As Markdown.
     *
     * @param phases one for each step
     * @param portal by the phase's name, or empty without the portal
     */
    public String describe(List<Phase> phases, Map<String, PortalFigures> portal) {
        return Stream.of(
                        "Where the time goes. Waits are in ms.\n",
                        describeStages(),
                        describeRequests(phases, portal),
                        describeNodes())
                .filter(table -> !table.isEmpty())
                .collect(joining("\n"));
    }

    private String describeStages() {
        return table(
                List.of("before the traffic", "GB", "half, 90%, last done, s", "the last", "its work to the mean"),
                stages,
                stage -> List.of(
                        stage.name(),
                        "%.2f".formatted(stage.bytes() / 1e9),
                        "%d, %d, %d".formatted(stage.halfDone(), stage.mostDone(), stage.allDone()),
                        stage.lastNode(),
                        Double.toString(stage.lastNodesShare())));
    }

    private String describeRequests(List<Phase> phases, Map<String, PortalFigures> portal) {
        return table(
                List.of(
                        "phase",
                        "answers/s",
                        "p50, p99",
                        "failed %",
                        "CPU ms",
                        "analysts p50, p90, failed %",
                        "commits/s, p99",
                        "the slowest 1% waited for, %"),
                IntStream.range(0, steps.size()).boxed().toList(),
                index -> {
                    Phase phase = phases.get(index);
                    Step step = steps.get(index);
                    PortalFigures visits = portal.get(phase.name());
                    return List.of(
                            phase.name(),
                            "%,.0f".formatted((phase.queries() - phase.failedQueries()) / phase.seconds()),
                            "%.1f, %.1f"
                                    .formatted(
                                            phase.dashboardMs().p50(),
                                            phase.dashboardMs().p99()),
                            "%.1f".formatted(100.0 * phase.failedQueries() / Math.max(1, phase.queries())),
                            "%.2f".formatted(step.queryCpuMs()),
                            visits == null ? "" : visits.analysts().inBrief(),
                            "%,d, %.0f"
                                    .formatted(
                                            phase.commitsPerSecond(),
                                            phase.commitMs().p99()),
                            step.slowestWaitedPercent().entrySet().stream()
                                    .filter(cause -> cause.getValue() > 0)
                                    .map(cause -> cause.getKey() + " " + cause.getValue())
                                    .collect(joining(", ")));
                });
    }

    private String describeNodes() {
        List<List<String>> rows = new ArrayList<>();
        stages.forEach(stage -> addRoles(stage.name(), stage.usage(), rows));
        steps.forEach(step -> addRoles(step.name(), step.usage(), rows));
        return table(
                Stream.concat(Stream.of("phase", "role"), Usage.HEADINGS.stream())
                        .toList(),
                rows,
                Function.identity());
    }

    private static void addRoles(String phase, Map<Role, Usage> usage, List<List<String>> rows) {
        usage.forEach((role, used) -> rows.add(Stream.concat(Stream.of(phase, role.toString()), used.cells().stream())
                .toList()));
    }

    private static <T> String table(List<String> headings, List<T> items, Function<T, List<String>> cells) {
        if (items.isEmpty()) {
            return "";
        }
        List<List<String>> rows = new ArrayList<>(
                List.of(headings, headings.stream().map(_ -> "---").toList()));
        items.forEach(item -> rows.add(cells.apply(item)));
        int[] widths = IntStream.range(0, headings.size())
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElseThrow())
                .toArray();
        return rows.stream()
                .map(row -> IntStream.range(0, widths.length)
                        .mapToObj(column -> Strings.padEnd(row.get(column), widths[column], ' '))
                        .collect(joining(" | ", "| ", " |\n")))
                .collect(joining());
    }
}

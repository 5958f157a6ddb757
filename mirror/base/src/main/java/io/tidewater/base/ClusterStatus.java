package io.tidewater.base;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The mirror's state, put together from the reports of the nodes that answer. Null means unknown. */
public record ClusterStatus(
        boolean healthy,
        List<String> problems,
        @Nullable Long sourcePosition,
        @Nullable Long capturedPosition,
        @Nullable Long livePosition,
        @Nullable Long appliedPosition,
        @Nullable Double lagSeconds,
        @Nullable Long sourceBacklogBytes,
        @Nullable Long pendingRows,
        @Nullable Long storeObjects,
        @Nullable Long storeBytes,
        boolean applyPaused,
        List<SourceStatus> sources,
        List<NodeStatus> nodes) {

    /** The Fresh promise: a healthy mirror is never further behind than this. */
    private static final double MAX_HEALTHY_LAG_SECONDS = 30;

    public record NodeStatus(
            String name,
            Role role,
            boolean up,
            @Nullable Long pid,
            String host,
            int port,
            String dataDir,
            boolean leader,
            boolean serving,
            Map<String, Number> gauges,
            @JsonIgnore List<String> problems) {
        /** Begins each problem that needs nothing but time. */
        public static final String STARTING = "It is starting.";

        public static NodeStatus of(NodeSpec node, NodeReport report) {
            Number pid = report.gauges().get(Gauges.PID);
            return new NodeStatus(
                    node.name(),
                    node.role(),
                    true,
                    pid == null ? null : pid.longValue(),
                    node.host(),
                    node.port(),
                    node.dataDir().toString(),
                    report.leader(),
                    report.serving(),
                    report.gauges(),
                    report.problems().isEmpty() && !report.serving() ? List.of(STARTING) : report.problems());
        }

        /** A node that does not answer, and whose process may or may not exist. */
        public static NodeStatus silent(NodeSpec node, @Nullable Long pid, String reason) {
            return new NodeStatus(
                    node.name(),
                    node.role(),
                    false,
                    pid,
                    node.host(),
                    node.port(),
                    node.dataDir().toString(),
                    false,
                    false,
                    Map.of(),
                    List.of(reason));
        }
    }

    /** How long ago the store last answered any capture, source or apply node. Zero unless all of them say. */
    public Duration storeSilenceAtWriters() {
        return Duration.ofSeconds(nodes.stream()
                .filter(node -> node.role() != Role.QUERY && node.role() != Role.STORE)
                .map(node -> node.gauges().getOrDefault(Gauges.STORE_SILENCE_SECONDS, 0))
                .mapToLong(Number::longValue)
                .min()
                .orElse(0));
    }

    /** Asks every node, waiting two seconds at most. */
    public static ClusterStatus collect(ClusterConfig config) {
        return collect(config, List.of());
    }

    /** The same with some nodes that the file may lack. Those are free to go, so they count only while they answer. */
    public static ClusterStatus collect(ClusterConfig config, List<NodeSpec> others) {
        List<NodeStatus> all =
                new AdminClient(config).ask(config.withOthers(others).nodes());
        return of(IntStream.range(0, all.size())
                .filter(at -> at < config.nodes().size() || all.get(at).up())
                .mapToObj(all::get)
                .toList());
    }

    public static ClusterStatus of(List<NodeStatus> nodes) {
        List<String> problems = new ArrayList<>();
        nodes.forEach(node -> node.problems().forEach(problem -> problems.add(node.name() + ": " + problem)));
        leaderless(nodes).forEach(role -> problems.add("No %s node leads.".formatted(role)));
        Double lag = values(nodes, Gauges.LAG_SECONDS)
                .map(Number::doubleValue)
                .max(Double::compare)
                .orElse(null);
        if (lag != null && lag > MAX_HEALTHY_LAG_SECONDS) {
            problems.add("Live views are %.0f s behind the source.".formatted(lag));
        }
        List<NodeStatus> leaders = nodes.stream().filter(NodeStatus::leader).toList();
        List<SourceStatus> sources = leaders.stream()
                .filter(node -> node.role() == Role.CAPTURE)
                .findAny()
                .map(SourceStatus::reportedBy)
                .orElse(List.of());
        return new ClusterStatus(
                problems.isEmpty(),
                problems,
                highest(nodes, Gauges.SOURCE_POSITION),
                highest(nodes, Gauges.CAPTURED_POSITION),
                highest(nodes, Gauges.LIVE_POSITION),
                highest(nodes, Gauges.APPLIED_POSITION),
                lag,
                highest(leaders, Gauges.SOURCE_BACKLOG_BYTES),
                highest(leaders, Gauges.PENDING_ROWS),
                highest(leaders, Gauges.STORE_OBJECTS),
                highest(leaders, Gauges.STORE_BYTES),
                values(leaders, Gauges.APPLY_PAUSED).anyMatch(paused -> paused.intValue() == 1),
                sources,
                nodes);
    }

    /** The roles that need a leader and have none. */
    public List<Role> leaderless() {
        return leaderless(nodes);
    }

    private static List<Role> leaderless(List<NodeStatus> nodes) {
        return Stream.of(Role.STORE, Role.SOURCE, Role.APPLY)
                .filter(role -> nodes.stream().anyMatch(node -> node.role() == role))
                .filter(role -> nodes.stream().noneMatch(node -> node.role() == role && node.leader()))
                .toList();
    }

    private static @Nullable Long highest(List<NodeStatus> nodes, String gauge) {
        return values(nodes, gauge).map(Number::longValue).max(Long::compare).orElse(null);
    }

    private static Stream<Number> values(List<NodeStatus> nodes, String gauge) {
        return nodes.stream().flatMap(node -> Stream.ofNullable(node.gauges().get(gauge)));
    }
}

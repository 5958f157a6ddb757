package io.tidewater.cli.cluster;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.Environment;
import io.tidewater.base.Role;
import io.tidewater.base.UserError;
import io.tidewater.postgres.PostgresCaptureNode;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.history.Primaries;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.table.schema.Attributes;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Proof that capture leaves out what the file does. PostgreSQL may refuse a command while capture's connections live on. */
public final class ChoiceInForce {
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration STALL = Duration.ofSeconds(20);
    private static final String SILENT_STORE = "The store does not answer.";

    private ChoiceInForce() {}

    /**
     * Waits until capture, wherever it runs, publishes by the file's choice. It waits for as long as what capture reports
     * keeps changing, and not at all if no capture node is to be seen.
     *
     * @param changed whether the database has just had another choice. If not, a store that is away is no failure.
     */
    static void await(LocalCluster cluster, boolean changed) {
        var standstill = new Standstill(Instant.now());
        try (var questions = new StoreQuestions(cluster.config())) {
            for (boolean first = true; ; first = false) {
                List<NodeStatus> capture = cluster.status().nodes().stream()
                        .filter(node -> node.role() == Role.CAPTURE && node.pid() != null)
                        .toList();
                if (capture.isEmpty()) {
                    System.out.println(
                            "No capture node is seen to run. Start capture, with `tidewater up` or systemctl. The file's choice is in force once it serves.");
                    return;
                }
                Optional<Boolean> inForce =
                        questions.ask(store -> PostgresCaptureNode.publishesByChoice(cluster.config(), store));
                if (inForce.isEmpty() && !changed) {
                    System.out.println(
                            SILENT_STORE + " The file's choice is in force once `tidewater up` has returned.");
                }
                if (inForce.orElse(!changed)) {
                    return;
                }
                if (first) {
                    System.err.println("Waiting for capture to put the file's choice of tables and columns in force.");
                }
                List<String> problems = inForce.isEmpty()
                        ? List.of(SILENT_STORE)
                        : capture.stream()
                                .flatMap(node -> node.problems().stream().map(problem -> node.name() + ": " + problem))
                                .toList();
                if (standstill.observe(problems, Instant.now()).compareTo(STALL) > 0) {
                    throw notInForce(problems);
                }
                Environment.SYSTEM.sleep(POLL);
            }
        }
    }

    /** No new choice comes into force without it. */
    static void requireStore(ClusterConfig config) {
        if (recorded(config).isEmpty()) {
            throw notInForce(List.of(SILENT_STORE));
        }
    }

    private static UserError notInForce(List<String> problems) {
        return new UserError(
                "The database is set up, but the file's choice of tables and columns is not yet in force. Restart any capture node that this folder did not start, and run `tidewater up`, which waits for it. %s"
                        .formatted(String.join(" ", problems))
                        .strip());
    }

    /** If the database does not answer, the mirror's own record must show the file's choice. */
    public static void require(ClusterConfig config) {
        if (!Primaries.askLastFollowed(config, PATIENCE, link -> !Exclusions.awaitRestart(link, config))
                .orElseGet(() -> recorded(config).equals(Optional.of(Exclusions.choice(config))))) {
            throw new UserError(
                    "Capture may still publish what the file leaves out, because this command could not ask %s. Check the password and the free connections, and run `up` again."
                            .formatted(SourceDatabase.of(config)));
        }
    }

    /** Empty if the store does not answer. */
    private static Optional<Attributes> recorded(ClusterConfig config) {
        try (var questions = new StoreQuestions(config)) {
            return questions.ask(store -> PostgresCaptureNode.recordedChoice(config, store));
        }
    }
}

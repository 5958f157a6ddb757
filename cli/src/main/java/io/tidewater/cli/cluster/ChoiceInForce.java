package io.tidewater.cli.cluster;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.UserError;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.postgres.PostgresCaptureNode;
import io.tidewater.postgres.Primaries;
import io.tidewater.postgres.database.Database;
import io.tidewater.postgres.database.Exclusions;
import java.time.Duration;

/** Proof that capture leaves out what the file does. PostgreSQL may refuse a command while capture's connections live on. */
public final class ChoiceInForce {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private ChoiceInForce() {}

    /** If the database does not answer, the mirror's own record must show the file's choice. */
    public static void require(ClusterConfig config) {
        if (!Primaries.askLastFollowed(config, PATIENCE, link -> !Exclusions.awaitRestart(link, config))
                .orElseGet(() -> isRecorded(config))) {
            throw new UserError(
                    "Capture may still publish what the file leaves out, because this command could not ask %s. Check the password and the free connections, and run `up` again."
                            .formatted(Database.of(config)));
        }
    }

    private static boolean isRecorded(ClusterConfig config) {
        try (S3ObjectStore store = S3ObjectStore.open(config)) {
            return PostgresCaptureNode.recordedChoice(config, store).equals(Exclusions.choice(config));
        }
    }
}

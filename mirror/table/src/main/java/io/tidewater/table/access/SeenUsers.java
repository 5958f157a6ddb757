package io.tidewater.table.access;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.tidewater.base.Json;
import io.tidewater.table.access.AccessStore.Revision;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest list of users that a node has seen, as its folder keeps it.
 *
 * @param earlier the ids of revisions that it is known to follow, newest first
 */
record SeenUsers(Revision revision, List<UUID> earlier) {
    private static final Logger LOG = LoggerFactory.getLogger(SeenUsers.class);

    /** A damaged file counts as a new folder. */
    static Optional<SeenUsers> read(Path file) {
        try {
            return Files.exists(file)
                    ? Optional.of(Json.parse(Files.readAllBytes(file), SeenUsers.class))
                    : Optional.empty();
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Cannot read the last list of users from {}: {}", file, e.toString());
            return Optional.empty();
        }
    }

    /** Only its owner can read a temporary file. */
    void write(Path file) {
        try {
            Path next = Files.createTempFile(file.toAbsolutePath().getParent(), "users", ".new");
            try {
                Files.move(Files.write(next, Json.bytes(this)), file, ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(next);
            }
        } catch (IOException e) {
            LOG.warn("Cannot keep the list of users in {}: {}", file, e.toString());
        }
    }

    /** Whether the store has gone back to this revision, and has had no change since. */
    boolean follows(Revision stored) {
        return !stored.id().equals(revision.id()) && earlier.contains(stored.id());
    }
}

package io.tidewater.postgres.install;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.DurableFiles;
import io.tidewater.base.Json;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the record of {@link Exclusions} from an uninstall to the next install. The mirror's own lacks what was
 * withheld while capture was down or behind. It is a file, since uninstalling must work without the store.
 * Capture keeps one in its own folder too, in case the bucket and the installation are lost together.
 */
public final class PartingRecord {
    private record Content(String database, ObjectNode record) {}

    private static final Logger LOG = LoggerFactory.getLogger(PartingRecord.class);

    private final Path file;

    /** @param folder the cluster's, or a capture node's */
    public PartingRecord(Path folder) {
        this.file = folder.resolve("withheld.json");
    }

    /** Whether an uninstall has begun since the last install. */
    public boolean exists() {
        return Files.exists(file);
    }

    /** The refusal to mirror between the start of an uninstall and the next install. */
    public static UserError awaitsInstall() {
        return new UserError(
                "`postgres uninstall` has been run, so the database may have forgotten what is withheld. Run `tidewater postgres install` first.");
    }

    /** Comes before an uninstall. One that was interrupted has left no pattern, so its file stays. */
    public void save(SourceConnection link) {
        if (!Installation.has(link, "remember")
                || link.test(
                        "SELECT @mirror@.settings() -> 'excluded_columns' = '{}' AND @mirror@.settings() -> 'excluded_tables' = '{}'")) {
            return;
        }
        ObjectNode record = link.one(
                "SELECT (@mirror@.remember(false) - 'choices')::text",
                row -> Json.parse(row.getString(1).getBytes(UTF_8), ObjectNode.class));
        try {
            Path draft = Files.writeString(
                    Files.createTempFile(file.getParent(), "withheld", ".draft"),
                    Json.text(new Content(Installation.databaseIdentity(link), record)),
                    StandardOpenOption.SYNC);
            DurableFiles.syncName(Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE));
        } catch (IOException e) {
            throw new UserError("Cannot note in %s what is withheld: %s".formatted(file, e), e);
        }
    }

    /** Like {@link Installation#install}, and gives the record back before capture can see the installation. */
    public void install(SourceConnection link, ClusterConfig config) {
        if (!exists()) {
            Installation.install(link, config);
            return;
        }
        try {
            Installation.install(link, config, () -> {}, () -> giveBack(link, config));
            Files.delete(file);
        } catch (IOException e) {
            throw unusable(e);
        }
    }

    /** Gives the database what the file has, if there is one. */
    public void giveBack(SourceConnection link, ClusterConfig config) {
        if (!exists()) {
            return;
        }
        try {
            Content saved = Json.parse(Files.readAllBytes(file), Content.class);
            boolean sameDatabase = saved.database().equals(Installation.databaseIdentity(link));
            if (!sameDatabase) {
                Exclusions.refuseUnwatchedMove(link, config, saved.record());
            }
            Exclusions.recall(link, saved.record().deepCopy().without("choice"), sameDatabase);
        } catch (IOException e) {
            throw unusable(e);
        }
    }

    /** Brings a node's spare copy up to date. Capture goes on without it. */
    public void renew(SourceConnection link, ClusterConfig config) {
        try {
            if (Exclusions.areSet(config)) {
                Files.createDirectories(file.getParent());
                save(link);
            } else {
                Files.deleteIfExists(file);
            }
        } catch (IOException | UserError e) {
            LOG.warn("This node has no present copy of the record of what is withheld: {}", e.toString());
        }
    }

    private UserError unusable(IOException cause) {
        return new UserError("Cannot take up %s, which says what was withheld: %s".formatted(file, cause), cause);
    }
}

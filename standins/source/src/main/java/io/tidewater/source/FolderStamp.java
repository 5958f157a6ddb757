package io.tidewater.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import io.tidewater.base.DurableFiles;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a node's folder from a copy of it. Each run leaves a new empty file, and notes that file's inode and time of birth,
 * which no copy keeps. A folder without a note counts as no copy.
 */
final class FolderStamp {
    private static final Logger LOG = LoggerFactory.getLogger(FolderStamp.class);

    private final Path folder;
    private final Path note;
    private final Environment environment;

    FolderStamp(Path dataDir, Environment environment) {
        this.folder = dataDir.resolve("stamp");
        this.note = folder.resolve("note");
        this.environment = environment;
    }

    boolean isCopy() {
        try {
            if (Files.notExists(note)) {
                return false;
            }
            String noted = new String(Files.readAllBytes(note), UTF_8);
            for (Path file : MoreFiles.listFiles(folder)) {
                if (identity(file).equals(noted)) {
                    return false;
                }
            }
            return true;
        } catch (IOException e) {
            throw new UserError("The source cannot read %s: %s".formatted(folder, e), e);
        }
    }

    /** From now on the folder is no copy. A crash or a full disk leaves the earlier stamp in force. */
    synchronized void renew() {
        try {
            DurableFiles.createDirectories(folder);
            Path stamp = Files.createFile(folder.resolve(environment.newId().toString()));
            DurableFiles.sync(stamp);
            Path draft = Files.writeString(folder.resolve("draft"), identity(stamp));
            DurableFiles.sync(draft);
            DurableFiles.sync(folder);
            Files.move(draft, note, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.sync(folder);
            for (Path file : MoreFiles.listFiles(folder)) {
                if (!file.equals(stamp) && !file.equals(note)) {
                    Files.delete(file);
                }
            }
        } catch (IOException e) {
            LOG.warn("Cannot renew {}: {}", folder, e.toString());
        }
    }

    private static String identity(Path file) throws IOException {
        return "%s %s %s"
                .formatted(
                        file.getFileName(),
                        Files.getAttribute(file, "unix:ino"),
                        Files.getAttribute(file, "creationTime"));
    }
}

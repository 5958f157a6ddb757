package io.tidewater.query.warm;

import io.tidewater.base.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's samples on its own disk. Like its cache, the file may be lost at any time, and only the node's user may read it. */
record SavedWorkload(Path file) {
    private static final Logger LOG = LoggerFactory.getLogger(SavedWorkload.class);

    List<Sample> load() {
        try {
            return List.of(Json.MAPPER.readValue(Files.readAllBytes(file), Sample[].class));
        } catch (IOException e) {
            LOG.debug("{} gives no queries to warm up with", file, e);
            return List.of();
        }
    }

    void save(List<Sample> samples) {
        Path next = file.resolveSibling(file.getFileName() + ".next");
        try {
            Files.deleteIfExists(next);
            if (samples.isEmpty()) {
                Files.deleteIfExists(file);
                return;
            }
            Files.createFile(next, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            Files.write(next, Json.bytes(samples));
            Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.debug("Cannot save the queries to warm up with", e);
        }
    }
}

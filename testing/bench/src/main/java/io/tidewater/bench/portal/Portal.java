package io.tidewater.bench.portal;

import io.tidewater.base.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A folder that describes a company's dashboards: its tables, policies, data, writers and queries. See docs/benchmark.md. */
public record Portal(Path folder) {
    /** The one that comes with the project. */
    public static Portal kestrel() {
        return new Portal(Path.of(System.getProperty("tidewater.root", "."), "testing/bench/portals/kestrel")
                .toAbsolutePath());
    }

    public Path schema() {
        return folder.resolve("schema.sql");
    }

    /** For psql, with the variables {@code scale} and {@code tenants}. */
    public Path load() {
        return folder.resolve("load.sql");
    }

    public Path policies() {
        return folder.resolve("policies.sql");
    }

    public Path replicaIndexes() {
        return folder.resolve("replica-indexes.sql");
    }

    public List<Template> templates() {
        Path file = folder.resolve("templates.sql");
        try {
            return Template.parse(Files.readString(file).replaceFirst("^\uFEFF", ""));
        } catch (IOException e) {
            throw new UserError("Cannot read " + file, e);
        }
    }
}

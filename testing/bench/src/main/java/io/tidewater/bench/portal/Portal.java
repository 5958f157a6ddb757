package io.tidewater.bench.portal;

import io.tidewater.base.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A folder that describes a company's dashboards: its tables, policies, data, writers and queries. See docs/reference/benchmark.md. */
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

    /** For psql: one transaction that writes {@code :rows} rows, and blocks no writer. */
    public Path giant() {
        return folder.resolve("giant.sql");
    }

    /** Scripts for pgbench, each named {@code NAME@WEIGHT.sql}. */
    public List<Path> writers() {
        try (Stream<Path> files = Files.list(folder.resolve("writes"))) {
            return files.filter(file -> file.toString().endsWith(".sql"))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UserError("Cannot list " + folder.resolve("writes"), e);
        }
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

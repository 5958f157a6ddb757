package io.tidewater.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The programs of one major version of PostgreSQL on this machine. */
public record PostgresPrograms(Path folder, int version) {
    /** @param setting a folder, or {@code auto} for the usual ones */
    public static Optional<PostgresPrograms> find(String setting, int version) {
        return (setting.equals("auto") ? usualFolders(version) : Stream.of(Path.of(setting)))
                .filter(folder -> Files.isExecutable(folder.resolve("initdb")))
                .map(folder -> new PostgresPrograms(folder.toAbsolutePath(), version))
                .filter(PostgresPrograms::hasItsVersion)
                .findFirst();
    }

    private static Stream<Path> usualFolders(int version) {
        return Streams.concat(
                Stream.of(
                        Path.of("/usr/lib/postgresql/" + version + "/bin"), Path.of("/usr/pgsql-" + version + "/bin")),
                home().map(home -> home.resolve(".tools/postgresql-" + version + "/bin")).stream(),
                Splitter.on(':')
                        .splitToStream(System.getenv().getOrDefault("PATH", ""))
                        .map(Path::of)
                        .filter(Path::isAbsolute));
    }

    /** The folder of Tidewater's launcher. */
    private static Optional<Path> home() {
        Path code = Path.of(URI.create(PostgresPrograms.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toString()));
        return Stream.iterate(code, Objects::nonNull, Path::getParent)
                .filter(folder -> Files.isRegularFile(folder.resolve("tidewater")))
                .findFirst();
    }

    private boolean hasItsVersion() {
        try (InputStream printed = new ProcessBuilder(folder.resolve("postgres").toString(), "--version")
                .redirectErrorStream(true)
                .start()
                .getInputStream()) {
            return new String(printed.readAllBytes(), UTF_8).matches("(?s).*\\(PostgreSQL\\) " + version + "\\D.*");
        } catch (IOException _) {
            return false;
        }
    }
}

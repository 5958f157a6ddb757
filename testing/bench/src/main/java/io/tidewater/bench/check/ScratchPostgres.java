package io.tidewater.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import io.tidewater.base.PortClaims;
import io.tidewater.base.ServerFolder;
import io.tidewater.base.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** An empty PostgreSQL on loopback, in a temporary folder. */
final class ScratchPostgres implements AutoCloseable {
    private final Path programs;
    private final ServerFolder own = ServerFolder.create("tidewater-reference");
    private final Path folder = own.path();
    private final String password = UUID.randomUUID().toString();
    private final List<String> asOwner = own.asOwner();
    private final int port =
            PortClaims.claimLocal(1).orElseThrow(() -> new UserError("No port is free for PostgreSQL."));

    ScratchPostgres(Path programs) throws IOException {
        this.programs = programs;
        Files.writeString(folder.resolve("password"), password);
        run("initdb", "-Upostgres", "-Ascram-sha-256", "--pwfile=password", "-EUTF8", "--locale=C", "--no-sync");
        run(
                "pg_ctl",
                "start",
                "-llog",
                "-o-h 127.0.0.1 -p %d -k '' -F -c jit=off -c shared_buffers=1GB -c work_mem=256MB".formatted(port));
    }

    Connection connect() throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + port + "/postgres", "postgres", password);
    }

    @Override
    public void close() throws IOException {
        run("pg_ctl", "stop", "-mimmediate");
        PortClaims.release(port);
        MoreFiles.deleteRecursively(folder);
    }

    private void run(String program, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(asOwner);
        command.addAll(List.of(programs.resolve(program).toString(), "-Ddata"));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new UserError("PostgreSQL's %s failed: %s".formatted(program, output));
        }
    }
}

package io.tidewater.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A real PostgreSQL on loopback, in a temporary folder, with logical decoding on and otherwise default settings. */
public final class TestPostgres implements AutoCloseable {
    public static final String USER = "postgres";

    private static final String UNPRIVILEGED_USER = "nobody";
    private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

    private final Path programs;
    private final Path folder;
    private final int port = TestNodes.freePorts();
    private final AtomicInteger databases = new AtomicInteger();

    private TestPostgres(Path programs) {
        this.programs = programs;
        try {
            this.folder = Files.createTempDirectory("tidewater-postgres");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (IS_ROOT) { // PostgreSQL refuses to run as root.
            Programs.run(List.of("chown", UNPRIVILEGED_USER, folder.toString()));
        }
    }

    /** @param version 15 or 18. With {@code -Dtidewater.postgres=FOLDER}, the programs there stand in for 15. */
    public static TestPostgres start(int version, String... settings) {
        return start(
                version == 15
                        ? Path.of(System.getProperty("tidewater.postgres", "/usr/lib/postgresql/15/bin"))
                        : Programs.installed("postgresql-" + version),
                settings);
    }

    public static TestPostgres start(Path programs, String... settings) {
        var server = new TestPostgres(programs);
        server.runAsOwner(
                "initdb", "-D", server.data(), "-U", USER, "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync");
        server.configure(
                "listen_addresses = '127.0.0.1'",
                "port = " + server.port,
                "unix_socket_directories = ''",
                "wal_level = logical",
                "fsync = off");
        server.configure(settings);
        server.start();
        return server;
    }

    /** A stopped server on another port, made by {@code pg_basebackup} with these further options. */
    public TestPostgres baseBackup(String... options) {
        var copy = new TestPostgres(programs);
        List<String> arguments =
                new ArrayList<>(List.of("-d", url("postgres"), "-D", copy.data(), "--checkpoint=fast", "--no-sync"));
        arguments.addAll(List.of(options));
        runAsOwner("pg_basebackup", arguments.toArray(String[]::new));
        copy.configure("port = " + copy.port);
        return copy;
    }

    /** Adds settings for the next start. */
    public void configure(String... settings) {
        try {
            Files.write(Path.of(data(), "postgresql.conf"), List.of(settings), StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Gives this stopped server the file of another's replication slot, as failover managers do before version 17. */
    public void copySlotFrom(TestPostgres other, String slot) {
        copy(other.data() + "/pg_replslot/" + slot, data() + "/pg_replslot/" + slot);
    }

    public int port() {
        return port;
    }

    /** The running server's first process, of which all its others are children. */
    public ProcessHandle process() {
        try {
            return ProcessHandle.of(Long.parseLong(Files.readAllLines(Path.of(data(), "postmaster.pid"))
                            .getFirst()))
                    .orElseThrow();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A libpq URL. */
    public String url(String database) {
        return "postgresql://%s@127.0.0.1:%d/%s".formatted(USER, port, database);
    }

    /** Needs the JDBC driver on the class path. */
    public Connection connect(String database) throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:%d/%s".formatted(port, database), USER, "");
    }

    /** Creates an empty database and returns its name. */
    public String createDatabase(String... options) {
        String name = "test_" + databases.incrementAndGet();
        client("psql", "-X", "-c", "CREATE DATABASE " + name + " " + String.join(" ", options), url("postgres"));
        return name;
    }

    /** Runs one of PostgreSQL's client programs, and returns what it printed. */
    public String client(String program, String... arguments) {
        return Programs.run(command(List.of(), program, arguments));
    }

    public void start() {
        startWith("");
    }

    /** @param options for the server's command line */
    public void startWith(String options) {
        runAsOwner(
                "pg_ctl",
                "start",
                "-w",
                "--options=" + options,
                "-D",
                data(),
                "-l",
                folder.resolve("log").toString());
    }

    public void startAsStandbyOf(TestPostgres primary) throws IOException {
        configure("primary_conninfo = '%s'".formatted(primary.url("postgres")));
        Files.setOwner(Files.createFile(Path.of(data(), "standby.signal")), Files.getOwner(folder));
        start();
    }

    /** Runs {@code pg_upgrade --check} from one stopped server to this one, and throws with what it refuses. */
    public void checkUpgradeFrom(TestPostgres older) {
        runAsOwner("pg_checksums", "--disable", "--no-sync", "-D", data());
        List<String> prefix = new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", UNPRIVILEGED_USER, "--") : List.of());
        prefix.addAll(List.of("env", "-C", folder.toString()));
        Programs.run(command(
                prefix,
                "pg_upgrade",
                "--check",
                "--username=" + USER,
                "--old-bindir=" + older.programs,
                "--old-datadir=" + older.data(),
                "--new-datadir=" + data(),
                "--old-port=" + older.port,
                "--new-port=" + port));
    }

    public void promote() {
        runAsOwner("pg_ctl", "promote", "-w", "-D", data());
    }

    /** Stops in good order, which waits for the readers of its log. */
    public void stop() {
        runAsOwner("pg_ctl", "stop", "-w", "-D", data(), "-m", "fast");
    }

    /** Stops without a checkpoint, so that the next start recovers from the log. */
    public void crash() {
        runAsOwner("pg_ctl", "stop", "-w", "-D", data(), "-m", "immediate");
    }

    /** Keeps a copy of the stopped server's disk. */
    public void backUp() {
        copy(data(), data() + ".backup");
    }

    /** Replaces the stopped server's disk with that copy. */
    public void restore() {
        copy(data() + ".backup", data());
    }

    private static void copy(String from, String to) {
        Programs.run(List.of("rm", "-rf", to));
        Programs.run(List.of("cp", "-a", from, to));
    }

    @Override
    public void close() throws IOException {
        if (Files.exists(Path.of(data(), "postmaster.pid"))) {
            crash();
        }
        TestNodes.wipe(folder);
    }

    private String data() {
        return folder.resolve("data").toString();
    }

    private void runAsOwner(String program, String... arguments) {
        Programs.run(
                command(IS_ROOT ? List.of("runuser", "-u", UNPRIVILEGED_USER, "--") : List.of(), program, arguments));
    }

    private List<String> command(List<String> prefix, String program, String... arguments) {
        List<String> command = new ArrayList<>(prefix);
        command.add(programs.resolve(program).toString());
        command.addAll(List.of(arguments));
        return command;
    }
}

package io.tidewater.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import io.tidewater.base.ClusterStatus;
import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.PortClaims;
import io.tidewater.base.Role;
import io.tidewater.cli.cluster.Addresses;
import io.tidewater.cli.cluster.LocalCluster;
import io.tidewater.testkit.ResultRows;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A real cluster, started through the {@code tidewater} script. Closing it kills its processes. */
public final class TestCluster implements AutoCloseable {
    /** For {@code tidewater.min_position}. It stands for the same commits as the log's end, which would wait for a proof too. */
    public static final String WRITTEN_SO_FAR = "SELECT pg_current_wal_insert_lsn() - '0/0' - 1";

    public static final Path ROOT = Path.of(System.getProperty("tidewater.root"));
    /** One node of each role, for tests that are not about faults. */
    public static final List<String> SMALL = List.of(
            "--store-nodes",
            "1",
            "--source-nodes",
            "1",
            "--apply-nodes",
            "1",
            "--query-nodes",
            "1",
            "--store-latency",
            "none");
    /** Only a hung test waits this long. */
    private static final Duration PATIENCE = Duration.ofMinutes(8);

    private static final int MOST_NODES = 32;

    public record Output(int exitCode, String out, String err) {
        public Output succeeded() {
            assertThat(exitCode).as("%s%s", out, err).isZero();
            return this;
        }
    }

    private final Path dir;
    private final List<Process> joined = new ArrayList<>();

    /** The claim of {@code up} would end with that command, and another test's cluster could then take a stopped node's ports. */
    private OptionalInt claimedPort = OptionalInt.empty();

    /** Starts nothing, for commands that make their own cluster. */
    public TestCluster(Path dir) {
        this.dir = dir;
    }

    public static TestCluster up(Path dir, String... options) {
        var cluster = new TestCluster(dir);
        Output output = cluster.run("up", options);
        if (output.exitCode() != 0) {
            cluster.close();
        }
        output.succeeded();
        return cluster;
    }

    public static TestCluster small(Path dir, String... options) {
        return up(dir, Stream.concat(SMALL.stream(), Stream.of(options)).toArray(String[]::new));
    }

    /** Skips a test of ten nodes where {@code up} would start fewer. */
    public static void assumeCoresForTenNodes() {
        assumeTrue(Runtime.getRuntime().availableProcessors() >= 8, "Ten nodes need 8 cores.");
    }

    /** A small cluster that mirrors a PostgreSQL database, and applies often. */
    public static TestCluster ofPostgres(Path dir, String url, String... settings) {
        List<String> options =
                new ArrayList<>(List.of("--store-nodes", "1", "--apply-nodes", "1", "--query-nodes", "1"));
        options.addAll(List.of("--store-latency", "none", "--source", url, "--set", "apply.interval=300ms"));
        Stream.of(settings).forEach(setting -> options.addAll(List.of("--set", setting)));
        return up(dir, options.toArray(String[]::new));
    }

    /** Returns once {@code applied} holds all that PostgreSQL has committed, and no copy is under way. */
    public void awaitPostgres() throws SQLException {
        // The second round covers what capture learns by looking, and not from the log.
        for (int round = 0; round < 2; round++) {
            try (Connection source = source();
                    Connection applied = mirror("applied")) {
                update(applied, "SET statement_timeout = " + PATIENCE.toMillis());
                update(
                        applied,
                        "SET tidewater.min_position = "
                                + rows(source, "SELECT pg_current_wal_insert_lsn() - '0/0' + 1")
                                        .getFirst());
                rows(applied, "SELECT tidewater_position()");
            }
            awaitStatus(status -> status.problems().stream().noneMatch(problem -> problem.contains("opying")));
        }
    }

    /** Runs a {@code tidewater} command, such as {@code "pause apply"}, on this cluster. */
    public Output run(String command, String... arguments) {
        List<String> line = new ArrayList<>(List.of(ROOT.resolve("tidewater").toString()));
        line.addAll(Splitter.on(' ').splitToList(command));
        line.addAll(List.of("--dir", dir.toString()));
        line.addAll(List.of(arguments));
        if (line.get(1).equals("up") && !line.contains("--base-port") && !LocalCluster.exists(dir)) {
            if (claimedPort.isEmpty()) {
                claimedPort = PortClaims.claimLocal(MOST_NODES * NodeSpec.PORTS);
            }
            line.addAll(List.of("--base-port", Integer.toString(claimedPort.orElseThrow())));
        }
        var builder = new ProcessBuilder(line);
        builder.environment().putAll(NodeCompiler.variables());
        return execute(builder);
    }

    /** Starts a node that has no line in the file, on the nth ports after those of the last that has. Closing the cluster kills it. */
    public Process join(String name, Role role, int nth) throws IOException {
        int port = local().config().nodes().getLast().port() + nth * NodeSpec.PORTS;
        var builder = new ProcessBuilder(
                ROOT.resolve("tidewater").toString(),
                "node",
                name,
                "--config",
                local().configFile().toString(),
                "--role",
                role.toString(),
                "--address",
                "127.0.0.1:" + port,
                "--folder",
                dir.resolve("joined-" + nth).toString());
        builder.environment().putAll(NodeCompiler.variables());
        Process process = builder.redirectErrorStream(true)
                .redirectOutput(dir.resolve("logs/joined-%d.log".formatted(nth)).toFile())
                .start();
        joined.add(process);
        return process;
    }

    /** Runs any program with the variables of {@code tidewater env}. */
    public Output client(String... command) {
        var builder = new ProcessBuilder(command);
        builder.environment().putAll(addresses().variables());
        return execute(builder);
    }

    public static Output execute(ProcessBuilder builder) {
        try {
            Process process = builder.start();
            process.getOutputStream().close();
            CompletableFuture<String> out = drain(process.getInputStream());
            CompletableFuture<String> err = drain(process.getErrorStream());
            if (!process.waitFor(PATIENCE)) {
                process.destroyForcibly();
            }
            return new Output(process.waitFor(), out.join(), err.join());
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    public LocalCluster local() {
        return LocalCluster.open(dir);
    }

    public Addresses addresses() {
        return new Addresses(local().config());
    }

    public Connection source() throws SQLException {
        return addresses().connectToSource(new Properties());
    }

    /** A connection to {@code live} or {@code applied} that has reached the last commit of {@code source}. */
    public Connection mirrorAfter(String database, Connection source) throws SQLException {
        Connection mirror = mirror(database);
        update(mirror, "SET statement_timeout = " + PATIENCE.toMillis());
        long committed =
                Long.parseLong(rows(source, "SHOW tidewater.commit_position").getFirst());
        update(mirror, "SET tidewater.min_position = " + committed);
        assertThat(Long.parseLong(rows(mirror, "SELECT tidewater_position()").getFirst()))
                .isGreaterThanOrEqualTo(committed);
        update(mirror, "RESET statement_timeout");
        return mirror;
    }

    public Connection mirror(String database) throws SQLException {
        return DriverManager.getConnection(addresses().mirrorJdbcUrl(database, 0));
    }

    /** Adds a user with these grants, and connects to {@code live} as that. */
    public Connection newUser(String name, String... grants) throws SQLException {
        URI url = URI.create(run("user add " + name, grants)
                .succeeded()
                .out()
                .replaceFirst("(?s).*TIDEWATER_LIVE_URL='?([^'\\s]+).*", "$1"));
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/live".formatted(url.getHost(), url.getPort()),
                name,
                url.getUserInfo().split(":", 2)[1]);
    }

    public static void update(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Each row as its columns' text, joined by {@code |}. */
    public static List<String> rows(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            return ResultRows.of(result);
        }
    }

    /** Every node's report. A busy node may miss the short wait of one {@code status}, and then shows no gauges. */
    public List<NodeStatus> reports() {
        return awaitStatus(status -> status.nodes().stream().allMatch(NodeStatus::up))
                .nodes();
    }

    public ClusterStatus awaitStatus(Predicate<ClusterStatus> condition) {
        Instant deadline = Instant.now().plus(PATIENCE);
        ClusterStatus status = local().status();
        while (!condition.test(status)) {
            assertThat(Instant.now()).as("%s", status).isBefore(deadline);
            Environment.SYSTEM.sleep(Duration.ofMillis(200));
            status = local().status();
        }
        return status;
    }

    @Override
    public void close() {
        joined.forEach(process -> process.destroyForcibly().onExit().join());
        if (LocalCluster.exists(dir)) {
            local().killAll();
        }
        claimedPort.ifPresent(PortClaims::release);
        claimedPort = OptionalInt.empty();
    }

    private static CompletableFuture<String> drain(InputStream stream) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (stream) {
                        return new String(stream.readAllBytes(), UTF_8);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Environment.SYSTEM.io());
    }
}

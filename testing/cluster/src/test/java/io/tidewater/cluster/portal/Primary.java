package io.tidewater.cluster.portal;

import static com.google.common.base.Preconditions.checkState;

import io.tidewater.bench.portal.Portal;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Programs;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A PostgreSQL 18 that holds a portal's rows, and its writers. */
final class Primary implements AutoCloseable {
    static final String DATABASE = "postgres";

    /** @param scale millions of rows */
    record Size(double scale, int tenants) {}

    interface Writers extends AutoCloseable {
        /** Nothing commits afterwards. */
        @Override
        void close();
    }

    private final Portal portal;
    private final Size size;
    private final TestPostgres postgres;
    private final AtomicInteger marks = new AtomicInteger();

    Primary(Portal portal, Size size, List<String> settings) {
        this.portal = portal;
        this.size = size;
        postgres = TestPostgres.start(18, settings.toArray(String[]::new));
    }

    void load(Path... more) {
        sql("CREATE TABLE marks (id int PRIMARY KEY)");
        List.of(portal.schema(), portal.load(), portal.policies()).forEach(this::run);
        List.of(more).forEach(this::run);
        sql("VACUUM ANALYZE");
        sql("CHECKPOINT");
    }

    TestPostgres postgres() {
        return postgres;
    }

    String url() {
        return postgres.url(DATABASE);
    }

    String sql(String statement) {
        return postgres.client("psql", "-XAtqc", statement, url()).strip();
    }

    /** @param variables each as {@code name=value} */
    void run(Path script, String... variables) {
        List<String> arguments =
                new ArrayList<>(List.of("-Xq", "-vON_ERROR_STOP=1", "-f", script.toString(), "-d", url()));
        variables().forEach(pair -> arguments.add("-v" + pair));
        List.of(variables).forEach(pair -> arguments.add("-v" + pair));
        postgres.client("psql", arguments.toArray(String[]::new));
    }

    /** Commits a row, and returns a query that finds it. */
    String mark() {
        int mark = marks.incrementAndGet();
        sql("INSERT INTO marks VALUES (" + mark + ")");
        return "SELECT id FROM marks WHERE id = " + mark;
    }

    long transactions() {
        return Long.parseLong(sql("SELECT pg_snapshot_xmax(pg_current_snapshot())"));
    }

    Writers write(int commitsPerSecond) throws IOException {
        List<String> command = new ArrayList<>(
                List.of(Programs.installed("postgresql-18").resolve("pgbench").toString()));
        command.addAll(List.of("-n", "-c16", "-j2", "-R" + commitsPerSecond, "-T86400", "--max-tries=5"));
        variables().forEach(pair -> command.add("-D" + pair));
        portal.writers()
                .forEach(
                        script -> command.add("-f" + script + script.toString().replaceFirst(".*(@\\d+)\\.sql", "$1")));
        command.add(url());
        Process pgbench = new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        return () -> {
            checkState(pgbench.isAlive(), "The writers failed.");
            pgbench.destroyForcibly();
            Eventually.until(
                    "the writers have stopped",
                    () -> sql("SELECT pid FROM pg_stat_activity WHERE application_name = 'pgbench'")
                            .isEmpty());
        };
    }

    private List<String> variables() {
        return List.of("scale=" + size.scale, "tenants=" + size.tenants);
    }

    @Override
    public void close() throws IOException {
        postgres.close();
    }
}

package io.tidewater.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.fuzz.Campaign;
import io.tidewater.testkit.fuzz.Report;
import io.tidewater.testkit.fuzz.Samples;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.postgresql.PGConnection;

/** A PostgreSQL 15 and a cluster that mirrors it, with some changes pending. */
public record MirroredPostgres(TestPostgres postgres, TestCluster cluster, String position) {
    private static final String DATABASE = "shop";

    public interface Step {
        void run(Connection source) throws SQLException;
    }

    public interface Use {
        void run(MirroredPostgres both) throws Exception;
    }

    public static void with(Path folder, Step create, Step change, Use use) throws Exception {
        with(folder, "C", create, change, use);
    }

    public static void with(Path folder, String locale, Step create, Step change, Use use) throws Exception {
        with(folder, locale, List.of("--query-nodes=1"), create, change, use);
    }

    /** @param options for {@code tidewater up}, which say at least how many query nodes there are */
    public static void with(Path folder, String locale, List<String> options, Step create, Step change, Use use)
            throws Exception {
        // New statistics would change PostgreSQL's plans in mid-test, and with them its answers to a few idioms.
        try (var postgres = TestPostgres.start(15, "jit = off", "autovacuum = off")) {
            Corpus.createDatabase(postgres, DATABASE, locale);
            try (Connection source = postgres.connect(DATABASE)) {
                create.run(source);
                Stream<String> small = Stream.of(
                        "--store-nodes=1",
                        "--apply-nodes=1",
                        "--store-latency=none",
                        "--set=apply.interval=1s",
                        "--source=" + postgres.url(DATABASE));
                try (var cluster = TestCluster.up(
                        folder, Stream.concat(small, options.stream()).toArray(String[]::new))) {
                    cluster.awaitStatus(status -> Long.valueOf(0).equals(status.pendingRows()));
                    cluster.run("pause apply").succeeded();
                    change.run(source);
                    var both = new MirroredPostgres(
                            postgres,
                            cluster,
                            TestCluster.rows(source, TestCluster.WRITTEN_SO_FAR).getFirst());
                    try (Connection live = both.live()) {
                        assertThat(TestCluster.rows(live, "SELECT sum(pending_rows) > 0 FROM tidewater.tables"))
                                .containsExactly("t");
                    }
                    use.run(both);
                }
            }
        }
    }

    public Connection source() throws SQLException {
        return postgres.connect(DATABASE);
    }

    /** A connection whose reads include the changes. */
    public Connection live() throws SQLException {
        Connection live = cluster.mirror("live");
        TestCluster.update(live, "SET tidewater.min_position = " + position);
        return live;
    }

    /** Of a counter, over all nodes. */
    public long total(String counter) {
        return cluster.reports().stream()
                .mapToLong(node -> node.gauges().getOrDefault(counter, 0).longValue())
                .sum();
    }

    /** Runs generated queries on both, which must hold the {@link Samples}. */
    public Report compare(Campaign campaign, String locale) throws InterruptedException, ExecutionException {
        return campaign.run(() -> inText(source()), () -> inText(live()), probe -> askVersion18(probe, locale));
    }

    /** About one query in a million needs it, so each gets a server of its own. */
    private static Answer askVersion18(Probe probe, String locale) {
        try (var postgres = TestPostgres.start(18, "jit = off")) {
            Corpus.createDatabase(postgres, "shop", locale);
            try (Connection source = inText(postgres.connect("shop"))) {
                Samples.create(source);
                Samples.change(source);
                return Answer.of(source, probe);
            }
        } catch (IOException | SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The driver would ask for binary values once it has seen a statement five times. */
    private static Connection inText(Connection connection) throws SQLException {
        connection.unwrap(PGConnection.class).setPrepareThreshold(0);
        return connection;
    }
}

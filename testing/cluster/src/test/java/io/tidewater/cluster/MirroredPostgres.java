package io.tidewater.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Corpus;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;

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
        // New statistics would change PostgreSQL's plans in mid-test, and with them its answers to a few idioms.
        try (var postgres = TestPostgres.start(15, "jit = off", "autovacuum = off")) {
            Corpus.createDatabase(postgres, DATABASE, locale);
            try (Connection source = postgres.connect(DATABASE)) {
                create.run(source);
                try (var cluster =
                        TestCluster.small(folder, "--source", postgres.url(DATABASE), "--set", "apply.interval=1s")) {
                    cluster.awaitStatus(status -> Long.valueOf(0).equals(status.pendingRows()));
                    cluster.run("pause apply").succeeded();
                    change.run(source);
                    var both = new MirroredPostgres(
                            postgres,
                            cluster,
                            TestCluster.rows(source, "SELECT pg_current_wal_lsn() - '0/0'")
                                    .getFirst());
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
}

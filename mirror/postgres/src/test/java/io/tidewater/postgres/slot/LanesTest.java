package io.tidewater.postgres.slot;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.connection.Tasks;
import io.tidewater.postgres.history.Trace;
import io.tidewater.postgres.install.Installation;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
@Slow
class LanesTest {
    private final ClusterConfig config =
            ClusterConfig.generate(List.of(), Map.of("source.url", "postgresql://localhost/postgres"));

    @Test
    void aStandbyThatIsPromotedDecodesNoMore() throws Exception {
        try (TestPostgres primary = install(TestPostgres.start(18, "hot_standby_feedback = on"));
                TestPostgres standby = primary.baseBackup("--write-recovery-conf");
                SourceConnection replication = database(primary).connectForReplication(Map.of())) {
            standby.start();
            try (Lanes lanes = open(standby, primary, replication);
                    SourceConnection promoted = database(standby).connect()) {
                standby.promote();
                promoted.run("SELECT pg_logical_emit_message(true, 'test', 'another history')");
                TemporarySlot lane = lanes.awaitIdle();

                assertThatThrownBy(() -> Tasks.await(lanes.decode(lane, lanes.start(), lanes.endOfLog(lane), true)))
                        .isInstanceOf(DatabaseException.class)
                        .hasMessageContaining("does not have the primary's history");
            }
        }
    }

    @Test
    void aServerThatDrewTheSameTimelineHasAnotherHistory() throws Exception {
        try (TestPostgres primary = install(TestPostgres.start(18));
                TestPostgres followed = primary.baseBackup("--write-recovery-conf");
                TestPostgres other = primary.baseBackup("--write-recovery-conf")) {
            for (TestPostgres server : List.of(followed, other)) {
                server.start();
                server.promote();
            }
            try (SourceConnection link = database(followed).connect();
                    SourceConnection replication = database(followed).connectForReplication(Map.of())) {
                Trace.leave(link, 1, 0, "", 0);

                assertThatThrownBy(() -> Lanes.onStandby(database(other), 1, true, replication)
                                .close())
                        .hasMessageContaining("does not have the primary's history");
            }
        }
    }

    @Test
    void aStandbyOfACopyOfThePrimarysDiskDecodesNothing() throws Exception {
        try (TestPostgres primary = install(TestPostgres.start(18, "hot_standby_feedback = on"));
                SourceConnection link = database(primary).connect();
                SourceConnection replication = database(primary).connectForReplication(Map.of())) {
            Trace.leave(link, 1, 0, "", 0);
            try (TestPostgres copy = primary.baseBackup()) {
                copy.start();
                try (TestPostgres standby = copy.baseBackup("--write-recovery-conf")) {
                    standby.start();

                    assertThatThrownBy(() -> open(standby, copy, replication).close())
                            .hasMessageContaining("does not get what the primary writes");
                }
            }
        }
    }

    /** @param upstream the server that the standby follows */
    private Lanes open(TestPostgres standby, TestPostgres upstream, SourceConnection mirrored) {
        CompletableFuture<Lanes> opening = CompletableFuture.supplyAsync(
                () -> Lanes.onStandby(database(standby), 1, true, mirrored), Environment.SYSTEM.io());
        try (SourceConnection link = database(upstream).connect()) {
            Eventually.until("the standby has a point to decode from", () -> {
                link.run("SELECT pg_log_standby_snapshot(); SELECT pg_logical_emit_message(true, 'test', '')");
                return opening.isDone();
            });
        }
        return opening.join();
    }

    private TestPostgres install(TestPostgres server) {
        try (SourceConnection link = database(server).connect()) {
            Installation.install(link, config);
        }
        return server;
    }

    private SourceDatabase database(TestPostgres server) {
        return SourceDatabase.of(config.withSettings(Map.of("source.url", server.url("postgres"))));
    }
}

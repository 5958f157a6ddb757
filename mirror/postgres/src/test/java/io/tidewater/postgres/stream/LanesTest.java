package io.tidewater.postgres.stream;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.postgres.database.Database;
import io.tidewater.postgres.database.DatabaseException;
import io.tidewater.postgres.database.Installation;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.database.Tasks;
import io.tidewater.postgres.database.Trace;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestPostgres;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LanesTest {
    private final ClusterConfig config =
            ClusterConfig.generate(List.of(), Map.of("source.url", "postgresql://localhost/postgres"));

    @Test
    void aStandbyThatIsPromotedDecodesNoMore() throws Exception {
        try (TestPostgres primary = install(TestPostgres.start(18, "hot_standby_feedback = on"));
                TestPostgres standby = primary.baseBackup("--write-recovery-conf");
                Link replication = database(primary).connectForReplication(Map.of())) {
            standby.start();
            try (Lanes lanes = open(standby, primary, replication);
                    Link promoted = database(standby).connect()) {
                standby.promote();
                promoted.run("SELECT pg_logical_emit_message(true, 'test', 'another history')");
                TemporarySlot lane = lanes.awaitIdle();

                assertThatThrownBy(() -> Tasks.await(lanes.decode(lane, lanes.start(), lanes.endOfLog(lane))))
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
            try (Link link = database(followed).connect();
                    Link replication = database(followed).connectForReplication(Map.of())) {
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
                Link link = database(primary).connect();
                Link replication = database(primary).connectForReplication(Map.of())) {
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
    private Lanes open(TestPostgres standby, TestPostgres upstream, Link mirrored) {
        CompletableFuture<Lanes> opening = CompletableFuture.supplyAsync(
                () -> Lanes.onStandby(database(standby), 1, true, mirrored), Environment.SYSTEM.io());
        try (Link link = database(upstream).connect()) {
            Eventually.until("the standby has a point to decode from", () -> {
                link.run("SELECT pg_log_standby_snapshot(); SELECT pg_logical_emit_message(true, 'test', '')");
                return opening.isDone();
            });
        }
        return opening.join();
    }

    private TestPostgres install(TestPostgres server) {
        try (Link link = database(server).connect()) {
            Installation.install(link, config);
        }
        return server;
    }

    private Database database(TestPostgres server) {
        return Database.of(config.withSettings(Map.of("source.url", server.url("postgres"))));
    }
}

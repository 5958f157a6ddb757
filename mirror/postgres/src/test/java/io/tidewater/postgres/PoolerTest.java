package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Readiness;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestNodes;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An address that leads to PgBouncer, whose one connection to the server the application shares. */
@Slow
class PoolerTest {
    private static final String SETTINGS = "SELECT name, setting FROM pg_catalog.pg_settings ORDER BY 1";

    @ParameterizedTest
    @ValueSource(strings = {"transaction", "statement", "session"})
    void aPoolerIsRefusedAndItsClientsKeepTheirSettings(String mode, @TempDir Path folder) throws Exception {
        try (var postgres = TestPostgres.start(15);
                var rig = new MirrorRig(postgres, folder)) {
            int port = TestNodes.freePorts();
            String pooled = rig.url().replace(":" + postgres.port(), ":" + port);
            var config = rig.config().withSettings(Map.of("source.url", pooled));
            Process pooler = startPooler(postgres, port, mode, folder);
            try {
                String before = postgres.client("psql", "-XAt", "-c", SETTINGS, pooled);

                assertThatThrownBy(() -> Readiness.check(config)).hasMessageContaining("connection pooler");
                assertThatThrownBy(SourceDatabase.of(config)::connect).hasMessageContaining("connection pooler");

                assertThat(postgres.client("psql", "-XAt", "-c", SETTINGS, pooled))
                        .isEqualTo(before);
            } finally {
                pooler.destroyForcibly().waitFor();
            }
        }
    }

    private static Process startPooler(TestPostgres postgres, int port, String mode, Path folder) throws IOException {
        Path settings = Files.writeString(folder.resolve("pool.ini"), """
                [databases]
                * = host=127.0.0.1 port=%d user=postgres
                [pgbouncer]
                listen_addr = 127.0.0.1
                listen_port = %d
                unix_socket_dir =
                auth_type = any
                pool_mode = %s
                default_pool_size = 1
                server_reset_query =
                user = %s
                """.formatted(
                postgres.port(), port, mode, System.getProperty("user.name").replaceFirst("^root$", "nobody")));
        Process pooler = new ProcessBuilder("/usr/sbin/pgbouncer", "-q", settings.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        Eventually.until("the pooler listens", () -> listens(port));
        return pooler;
    }

    private static boolean listens(int port) {
        try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}

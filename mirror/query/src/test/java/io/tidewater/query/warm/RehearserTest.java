package io.tidewater.query.warm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.follow.agree.PeerPort;
import io.tidewater.pgsql.codec.EncodedValues;
import io.tidewater.pgsql.settings.TransactionMode;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Backend;
import io.tidewater.pgwire.server.Client;
import io.tidewater.pgwire.server.Result;
import io.tidewater.pgwire.server.ScramVerifier;
import io.tidewater.pgwire.server.Session;
import io.tidewater.pgwire.server.Statement;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RehearserTest {
    private final Set<Sample> seen = Collections.synchronizedSet(new LinkedHashSet<>());

    @Test
    void eachSampleRunsAsItsOwnTenant() {
        var login = new Sample.Login("portal", "live", Map.of());
        List<Map<String, String>> tenants = List.of(Map.of("app.tenant", "7"), Map.of("app.region", "north"), Map.of());

        try (var rehearser = new Rehearser(new Sampling(), login, () -> false)) {
            tenants.forEach(tenant -> rehearser.run(new Sample(login, "SELECT", List.of(), tenant, 1)));
        }

        assertThat(seen).map(Sample::tenant).isEqualTo(tenants);
    }

    @Test
    void aRestartedNodeWithoutPeersRehearsesEachRecurringFormAndHoldsNoClientBack(@TempDir Path dir) {
        var clock = new SeededEnvironment(1);
        var before = new Workload(clock);
        note(before, clock, "rare", "1");
        note(before, clock, "rare", "2");
        note(before, clock, "novel", "3");
        IntStream.range(0, 600).forEach(_ -> note(before, clock, "frequent", "4"));
        new SavedWorkload(dir.resolve("workload.json")).save(before.remembered());

        var self = new NodeSpec("query-1", Role.QUERY, "127.0.0.1", 0, dir);
        var context = new NodeContext(ClusterConfig.generate(List.of(self), Map.of()), self, false, clock);
        try (var port = new PeerPort(context, new MemoryStore());
                var warmUp = new WarmUp(
                        context,
                        new Sampling(),
                        new Workload(clock),
                        port,
                        QueryPeers.NONE,
                        Thread.ofPlatform().factory(),
                        () -> true)) {
            Eventually.until("all have run", () -> seen.size() >= 3);
            assertThat(warmUp.holdsClientsBack()).isFalse();
        }

        assertThat(seen)
                .map(sample -> sample.sql() + sample.tenant())
                .containsOnly("rare{app.tenant=1}", "rare{app.tenant=2}", "frequent{app.tenant=4}");
    }

    @Test
    void aNodeThatHasFallenIdleKeepsNoQueriesOnItsDisk(@TempDir Path dir) {
        var clock = new SeededEnvironment(1);
        var workload = new Workload(clock);
        var saved = new SavedWorkload(dir.resolve("workload.json"));
        IntStream.range(0, 100).forEach(_ -> note(workload, clock, "frequent", "1"));
        saved.save(workload.remembered());
        assertThat(saved.load()).hasSize(100);

        clock.sleep(Duration.ofMinutes(10));
        saved.save(workload.remembered());

        assertThat(dir).isEmptyDirectory();
    }

    private void note(Workload workload, SeededEnvironment clock, String sql, String tenant) {
        try (var session = new Rehearser(new Sampling(), new Sample.Login("portal", "live", Map.of()), () -> false)) {
            session.settings().set("app.tenant", tenant, false);
            // A workload ignores rehearsals.
            Client client =
                    Reflection.newProxy(Client.class, (_, method, arguments) -> method.invoke(session, arguments));
            clock.sleep(Duration.ofMillis(10));
            workload.note(client, sql.hashCode(), sql, new EncodedValues(), clock.nanoTime());
        }
    }

    /** Takes a sample of each statement that it runs. */
    private final class Sampling implements Backend {
        @Override
        public Optional<ScramVerifier> verifier(String user) {
            return Optional.empty();
        }

        @Override
        public Session open(Client client) {
            return new Session() {
                @Override
                public Statement prepare(String sql, List<PgType> declaredTypes) {
                    return statement(client, sql);
                }

                @Override
                public void begin(TransactionMode.Isolation isolation) {}

                @Override
                public void commit() {}

                @Override
                public void rollback() {}

                @Override
                public void close() {}
            };
        }

        private Statement statement(Client client, String sql) {
            return new Statement() {
                @Override
                public List<PgType> parameterTypes() {
                    return List.of();
                }

                @Override
                public List<Field> fields() {
                    return List.of();
                }

                @Override
                public Result execute(Values parameters) {
                    seen.add(Sample.of(client, sql, parameters, 1));
                    return Result.Done.of("SELECT");
                }
            };
        }
    }
}

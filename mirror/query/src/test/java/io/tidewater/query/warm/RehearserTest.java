package io.tidewater.query.warm;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RehearserTest {
    private final List<Sample> seen = new ArrayList<>();

    @Test
    void eachSampleRunsAsItsOwnTenant() {
        var login = new Sample.Login("portal", "live", Map.of());
        List<Map<String, String>> tenants = List.of(Map.of("app.tenant", "7"), Map.of("app.region", "north"), Map.of());

        try (var rehearser = new Rehearser(new Sampling(), login, () -> false)) {
            tenants.forEach(tenant -> rehearser.run(new Sample(login, "SELECT", List.of(), tenant, 1)));
        }

        assertThat(seen).map(Sample::tenant).isEqualTo(tenants);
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
                public void begin(TransactionMode mode) {}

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

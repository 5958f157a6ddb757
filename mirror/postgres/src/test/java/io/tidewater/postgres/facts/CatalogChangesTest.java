package io.tidewater.postgres.facts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.connection.SourceUrl;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

@Slow
class CatalogChangesTest {
    @Test
    void looksThatQueueUpShareAConnectionUntilOneFailsOrAllHaveEnded() throws IOException {
        try (TestPostgres postgres = TestPostgres.start(18);
                var links = new SourceConnections(new SourceDatabase(
                        SourceUrl.parse(postgres.url("postgres")),
                        "tidewater_test",
                        "",
                        Optional.empty(),
                        Environment.SYSTEM))) {
            var changes = new CatalogChanges(links);
            var allQueued = new CompletableFuture<Void>();
            CompletableFuture<SourceConnection> first = changes.aside(link -> {
                allQueued.join();
                return link;
            });
            CompletableFuture<SourceConnection> second = changes.aside(link -> link);
            CompletableFuture<Long> failing = changes.aside(link -> link.number("SELECT 1 / 0"));
            CompletableFuture<SourceConnection> last = changes.aside(link -> link);
            allQueued.complete(null);

            assertThat(second.join()).isSameAs(first.join());
            assertThatThrownBy(failing::join).isInstanceOf(CompletionException.class);
            assertThat(last.join()).isNotSameAs(first.join());
            for (SourceConnection closed : List.of(first.join(), last.join())) {
                assertThatThrownBy(() -> closed.run("SELECT")).hasMessageContaining("closed");
            }
        }
    }
}

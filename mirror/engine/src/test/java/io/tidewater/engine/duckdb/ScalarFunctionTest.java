package io.tidewater.engine.duckdb;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Work;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ScalarFunctionTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anInterruptReachesItsOwnQuerysCallOnAnyThread() {
        var called = new CompletableFuture<Void>();
        DuckType bigint = DuckType.of(DuckType.Kind.BIGINT);
        try (var database = new DuckDatabase(Map.of("threads", "3"))) {
            database.register(new ScalarFunction("endless", List.of(bigint), bigint, (_, _) -> {
                called.complete(null);
                while (true) {
                    Work.step(1);
                }
            }));
            try (DuckConnection _ = database.connect();
                    DuckConnection connection = database.connect()) {
                var _ = called.thenRunAsync(connection::interrupt);

                assertThatThrownBy(() -> connection.run("SELECT sum(endless(range)) FROM range(1000000)"))
                        .hasMessageContaining("Interrupted");
            }
        }
    }
}

package io.tidewater.engine.lane;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tidewater.dialect.JavaFunction;
import io.tidewater.dialect.JavaFunction.Carrier;
import io.tidewater.engine.Failures;
import io.tidewater.engine.duckdb.DuckConnection;
import io.tidewater.engine.duckdb.DuckDatabase;
import io.tidewater.engine.duckdb.DuckException;
import io.tidewater.pgsql.SqlState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JavaCallsTest {
    @Test
    void aCallThatOverflowsTheStackGetsPostgresErrorForThat() {
        var function = new JavaFunction(
                "depth",
                List.of(Carrier.BIGINT),
                Carrier.BIGINT,
                (_, value) -> value,
                values -> depth((Long) values[0]));
        try (var database = new DuckDatabase(Map.of("threads", "1"))) {
            database.register(JavaCalls.of(function));
            try (DuckConnection connection = database.connect()) {
                assertThatExceptionOfType(DuckException.class)
                        .isThrownBy(() -> connection.run("SELECT depth(1000000000)"))
                        .extracting(failure -> Failures.of(failure).state())
                        .isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
            }
        }
    }

    private static long depth(long levels) {
        return levels == 0 ? 0 : 1 + depth(levels - 1);
    }
}

package io.tidewater.query.setting;

import static io.tidewater.query.server.TestServer.failure;
import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.query.server.TestServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a pool sends around each tenant's query. */
class SettingCallsTest {
    private TestServer server;
    private Connection live;

    @BeforeEach
    void start(@TempDir Path dir) throws SQLException {
        server = TestServer.onSeededClock(dir, Map.of());
        server.commitNumbers(1);
        live = server.connect();
    }

    @AfterEach
    void stop() throws SQLException {
        live.close();
        server.close();
    }

    @Test
    void settingAndReadingSettingsTakesNoRead() throws SQLException {
        live.setAutoCommit(false);
        try (PreparedStatement enter = live.prepareStatement(
                "select set_config('search_path', ?, true), set_config('role', ?, true), pg_catalog.set_config(?, ?::text, ?) AS t")) {
            enter.setString(1, "public");
            enter.setString(2, "none");
            enter.setString(3, "app.tenant");
            enter.setInt(4, 7);
            enter.setBoolean(5, true);
            enter.executeQuery().close();
        }
        assertThat(rows(live, "SELECT current_setting('app.tenant'), current_setting('app.other', true) AS o"))
                .singleElement()
                .asString()
                .startsWith("7|");
        live.commit();

        assertThat(rows(live, "SELECT current_setting('app.tenant')")).containsExactly("");
        assertThat(rows(live, "SHOW tidewater.position")).containsExactly("");
    }

    /** As asyncpg does before it looks up a type. */
    @Test
    void aSettingMayBeReadAndThenChanged() throws SQLException {
        rows(live, "SET jit = on");
        assertThat(rows(live, "SELECT current_setting('jit') AS cur, set_config('jit', 'off', false) AS new"))
                .containsExactly("on|off");
        assertThat(rows(live, "SHOW jit")).containsExactly("off");
    }

    @Test
    void aStatementThatFailsHalfwayLeavesNoSettingChanged() throws SQLException {
        assertThat(failure(live, "SELECT set_config('app.tenant', '7', false), set_config('role', 'absent', false)"))
                .isEqualTo("22023");

        assertThat(rows(live, "SELECT current_setting('app.tenant')")).containsExactly("");
    }

    @Test
    void badNamesAndParametersGetPostgresErrors() {
        assertThat(failure(live, "SELECT set_config('app..tenant', '7', false)"))
                .isEqualTo("42602");
        assertThat(failure(live, "SELECT set_config(NULL, '7', false)")).isEqualTo("22004");
        assertThat(failure(live, "SELECT set_config('tidewater.typo', '7', false)"))
                .isEqualTo("42704");
    }
}

package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;

/** One open transaction. */
final class OpenSession implements AutoCloseable {
    private final MirrorRig rig;
    private final Connection connection;

    OpenSession(MirrorRig rig) throws SQLException {
        this.rig = rig;
        this.connection = rig.connect();
        run("BEGIN");
    }

    void run(String... statements) throws SQLException {
        for (String sql : statements) {
            connection.createStatement().execute(sql);
        }
    }

    /** Returns once capture has received some of it. */
    void stream(String... statements) throws SQLException {
        double before = streamedChanges();
        run(statements);
        rig.settled();
        assertThat(streamedChanges()).isGreaterThan(before);
    }

    private double streamedChanges() {
        return rig.report().gauge("streamed_changes_total").orElseThrow();
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}

package io.tidewater.dialect;

import io.tidewater.testkit.Slow;
import java.sql.Connection;
import java.sql.SQLException;

/** Policies in plans that Java runs, against PostgreSQL. */
@Slow
class RowSecurityInJavaTest extends RowSecurityTest {
    @Override
    DuckDbMirror mirrorOf(Connection postgres) throws SQLException {
        return new JavaMirror(postgres);
    }
}

package io.tidewater.dialect;

import io.tidewater.testkit.Slow;
import java.sql.Connection;
import java.sql.SQLException;

/** The dialect's comparisons with PostgreSQL, of plans that Java runs. */
@Slow
class DifferentialInJavaTest extends DifferentialTest {
    @Override
    DuckDbMirror mirrorOf(Connection postgres) throws SQLException {
        return new JavaMirror(postgres);
    }
}

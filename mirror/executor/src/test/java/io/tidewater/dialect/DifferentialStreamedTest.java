package io.tidewater.dialect;

import io.tidewater.testkit.Slow;
import java.sql.Connection;
import java.sql.SQLException;

/** The same comparisons, with every scan streamed that can be. */
@Slow
class DifferentialStreamedTest extends DifferentialInJavaTest {
    @Override
    DuckDbMirror mirrorOf(Connection postgres) throws SQLException {
        return new JavaMirror(postgres, Schedule.inOrder());
    }
}

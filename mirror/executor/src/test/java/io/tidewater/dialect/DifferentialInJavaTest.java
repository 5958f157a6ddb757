package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.Slow;
import io.tidewater.testkit.corpus.Verdicts;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The dialect's comparisons with PostgreSQL, of plans that Java runs with all their rows held. */
@Slow
class DifferentialInJavaTest extends DifferentialTest {
    /** A few of those listed are refused by DuckDB alone. */
    @Override
    void assertRefusals(Verdicts verdicts, List<String> listed) {
        assertThat(verdicts.refusedQueries()).isSubsetOf(listed);
    }

    @Override
    DuckDbMirror mirrorOf(Connection postgres) throws SQLException {
        return new JavaMirror(postgres);
    }
}

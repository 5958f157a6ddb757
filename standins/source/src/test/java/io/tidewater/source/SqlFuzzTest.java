package io.tidewater.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.io.Resources;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.source.sql.Parser;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Mangled statements get an ordinary error or an answer, never an internal error. */
class SqlFuzzTest {
    private final List<String> corpus = Resources.readLines(Resources.getResource("same-as-postgres.sql"), UTF_8);

    SqlFuzzTest() throws IOException {}

    @Test
    void theParserOnlyEverThrowsSqlErrors() {
        Random random = new Random(1);
        int accepted = 0;
        for (int i = 0; i < 100_000; i++) {
            try {
                Parser.parse(mangled(random));
                accepted++;
            } catch (PgException e) {
                assertThat(e.state()).isNotEqualTo(SqlState.INTERNAL_ERROR);
            }
        }
        assertThat(accepted).isPositive();
    }

    @Test
    void whateverIsAcceptedRunsAndIsCaptured(@TempDir Path directory) throws SQLException {
        Random random = new Random(2);
        try (TestSource source = new TestSource(directory);
                Sql sql = source.connect()) {
            corpus.forEach(sql::outcome);
            for (int i = 0; i < 8_000; i++) {
                String statement = mangled(random);
                assertThat(sql.outcome(statement))
                        .as(statement)
                        .doesNotStartWith("!XX")
                        .doesNotStartWith("!08");
                sql.outcome("ROLLBACK");
            }
            Captured.assertEqualsSource(source);
        }
    }

    @ParameterizedTest
    @CsvSource({"'', (", "'', '- '", "1, +1", "1, ::int"})
    void deepExpressionsAreRefused(String start, String repeated) {
        assertThatExceptionOfType(PgException.class)
                .isThrownBy(() -> Parser.parse("DELETE FROM t WHERE id = " + start + repeated.repeat(100_000)))
                .satisfies(e -> assertThat(e.state()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX));
    }

    private String mangled(Random random) {
        List<String> words = words(random);
        for (int edits = random.nextInt(1, 3); edits > 0 && !words.isEmpty(); edits--) {
            int at = random.nextInt(words.size());
            List<String> donor = words(random);
            String other = donor.get(random.nextInt(donor.size()));
            switch (random.nextInt(4)) {
                case 0 -> words.remove(at);
                case 1 -> words.add(at, other);
                default -> words.set(at, other);
            }
        }
        return String.join(" ", words);
    }

    private List<String> words(Random random) {
        String statement = corpus.get(random.nextInt(corpus.size()));
        return new ArrayList<>(
                List.of(statement.replaceAll("([(),])", " $1 ").trim().split(" +", -1)));
    }
}

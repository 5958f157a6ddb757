package io.tidewater.dialect.value;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Patterns are strung together from pieces with no regard for grammar, so many are malformed. Each must get PostgreSQL's
 * answer or error, or be refused. {@code -Dseed=N -Drounds=M} tries others.
 */
class OddPatternsTest {
    private static final List<String> TEXTS =
            List.of("", "a", "b", "ab", "aa", "a b", "]", "%", ".", "^", "\\", "\"", "a\"b\"", "{2}", "1", "a{");

    private static TestPostgres server;
    private static Connection postgres;

    private final Random random = new Random(Long.getLong("seed", 1));

    @BeforeAll
    static void start() throws SQLException {
        server = TestPostgres.start(18);
        postgres = server.connect("postgres");
    }

    @AfterAll
    static void stop() throws IOException, SQLException {
        try (TestPostgres _ = server) {
            postgres.close();
        }
    }

    @Test
    void regularExpressions() throws SQLException {
        compareMatches(
                "a a b . * + ? *? | ( ) (?: (a) [ ] [^ [a-c] [[:alpha:]] ^ $ \\d \\m \\y \\A \\Z \\1 \\ {2} {1,2} {2,1} {,2}"
                        + " {256} {1 { } - (?=a) (?!b) (?<=a) ***= &&",
                "t ~ ?", pattern -> pattern);
    }

    @Test
    void similarPatterns() throws SQLException {
        String pieces = "a a b % % _ [ ] [] [^ ^ | ( ) * + ? {2} \\ # \" . $ - [:alpha:] [a%] d";
        compareMatches(pieces, "t SIMILAR TO ?", pattern -> LikePatterns.similarToRegex(pattern, "\\"));
        compareMatches(pieces, "t SIMILAR TO ? ESCAPE '#'", pattern -> LikePatterns.similarToRegex(pattern, "#"));
    }

    @Test
    void formatsOfTimes() throws SQLException {
        var time = LocalDateTime.parse("2021-01-03T11:22:33.021342");
        compare(
                "YYYY Y IYYY MM Mon month DD D IDDD Day DY HH HH24 MI SS MS US FF1 FF5 SSSS AM bc TZ TZH TZM OF W IW Q J RM FM fm TM"
                        + " TH th SP sp FX \"T\" \" \\ - : . yyyy dd Z",
                "SELECT to_char('%s'::timestamp, ?)".formatted(time),
                pattern -> TimeFormat.of(pattern).format(Timestamps.micros(time), null));
    }

    private void compareMatches(String pieces, String test, UnaryOperator<String> toRegex) throws SQLException {
        String texts = TEXTS.stream().collect(Collectors.joining("', '", "ARRAY['", "']"));
        compare(pieces, "SELECT string_agg((%s)::text, ' ') FROM unnest(%s) t".formatted(test, texts), pattern -> {
            var regex = new Regex(toRegex.apply(pattern), "");
            return TEXTS.stream().map(text -> "" + regex.isFoundIn(text)).collect(Collectors.joining(" "));
        });
    }

    private void compare(String pieces, String query, Function<String, String> ours) throws SQLException {
        List<String> choices = Splitter.on(' ').splitToList(pieces);
        int rounds = Integer.getInteger("rounds", 3000);
        int refused = 0;
        List<String> differences = new ArrayList<>();
        try (PreparedStatement statement = postgres.prepareStatement(query)) {
            for (int round = 0; round < rounds; round++) {
                String pattern = Stream.generate(() -> choices.get(random.nextInt(choices.size())))
                        .limit(1 + random.nextInt(5))
                        .collect(Collectors.joining());
                String expected = outcome(statement, pattern);
                String actual = outcome(ours, pattern);
                if (actual.equals(SqlState.FEATURE_NOT_SUPPORTED.code())) {
                    refused++;
                } else if (!actual.equals(expected)) {
                    differences.add("%s gives %s, not %s".formatted(pattern, actual, expected));
                }
            }
        }
        assertThat(differences.stream().limit(12)).isEmpty();
        assertThat(refused).isLessThan(rounds / 2);
    }

    private static String outcome(PreparedStatement statement, String pattern) {
        try {
            statement.setString(1, pattern);
            try (ResultSet row = statement.executeQuery()) {
                assertThat(row.next()).isTrue();
                return "<" + row.getString(1) + ">";
            }
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    private static String outcome(Function<String, String> ours, String pattern) {
        try {
            return "<" + ours.apply(pattern) + ">";
        } catch (PgException e) {
            return e.state().code();
        }
    }
}

package io.tidewater.dialect;

import static io.tidewater.dialect.SmallCatalog.translate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.table.filter.Filter;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.corpus.Corpus;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Slow
class TranslatorTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT * FROM read_csv('rows.csv')          | 0A000 | function read_csv
            SELECT * FROM duckdb_settings()             | 0A000 | function duckdb_settings
            SELECT * FROM tidewater_scan(0)             | 0A000 | function tidewater_scan
            SELECT "#fail"('00000', 'x')                | 0A000 | function #fail
            SELECT * FROM 'rows.parquet'                | 42601 | rows.parquet
            SELECT * FROM "rows.parquet"                | 42P01 | rows.parquet
            SELECT 1; SELECT 2                          | 42601 | SELECT
            SELECT * INTO copy FROM a                   | 0A000 | SELECT INTO
            SELECT * FROM a FOR UPDATE                  | 0A000 | FOR UPDATE
            WITH gone AS (DELETE FROM a) SELECT 1       | 25006 | DELETE
            SELECT note::tsvector FROM a                | 0A000 | tsvector
            SELECT setting(note) FROM a                 | 0A000 | setting
            SELECT id FROM a WHERE id = $1 AND $1 = note | 42883 | bigint = text
            """)
    void refusesByName(String sql, String state, String cause) {
        assertThatExceptionOfType(PgException.class)
                .isThrownBy(() -> translate(sql))
                .withMessageContaining(cause)
                .satisfies(error -> assertThat(error.state().code()).isEqualTo(state));
    }

    @Test
    void usersNamesNeverReachTheEngineAndTheirTextOnlyInQuotes() {
        String sql = translate("SELECT note || 'it''s $1' AS \"odd\"\"name\" FROM a AS secret")
                .sql();
        assertThat(sql).contains("'it''s $1'").doesNotContain("odd", "secret", "note");
    }

    /** A query in rounds reads its tables again in each, so only a recursion that nothing in its term ends may have one. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT i + 1 FROM r                    | true
            SELECT i + 1 FROM r WHERE i < 9        | false
            SELECT id FROM r JOIN b ON owner = i   | false
            SELECT generate_series(1, i - 1) FROM r | false
            """)
    void aLimitedQueryRunsInRoundsOnlyIfItsRecursionHasNoBound(String term, boolean inRounds) {
        String sql = translate("WITH RECURSIVE r(i) AS (SELECT 5::int8 UNION ALL " + term
                        + ") SELECT note FROM r JOIN a ON id = i LIMIT 100")
                .sql();
        assertThat(sql.contains("answer IS NOT NULL")).as(sql).isEqualTo(inRounds);
    }

    @Test
    void parametersTakeTheirTypesFromTheirFirstUse() {
        Translation translation =
                translate("SELECT $1, $2 + 1 FROM a WHERE amount > $3 AND at < $4 AND id = ANY($5) LIMIT $6");
        assertThat(translation.parameterTypes())
                .containsExactly(
                        SqlType.TEXT,
                        SqlType.INT4,
                        SqlType.NUMERIC,
                        SqlType.TIMESTAMPTZ,
                        SqlType.INT8.array(),
                        SqlType.INT8);
    }

    @Test
    void onlyColumnsAndCastsHaveModifiers() {
        assertThat(translate("SELECT amount, amount + 1, note::varchar(5) FROM (TABLE a) t")
                        .columns())
                .extracting(ResultColumn::modifier)
                .containsExactly(
                        DataType.numeric(12, 2).typmod(),
                        -1,
                        DataType.varchar(5).typmod());
    }

    @Test
    void whatVariesBetweenRunsIsBoundOrDeclared() {
        Translation translation = translate("SELECT setting('zone')");
        assertThat(translation.bind(new FixedExecution(List.of())).parameters()).containsExactly("setting[zone]");
        assertThat(translation.isVolatile()).isFalse();
        assertThat(translate("SELECT id FROM a ORDER BY random()").isVolatile()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(%s)",
                "%s + id",
                "nullif(%s, 1)",
                "(%s BETWEEN 1 AND 2)::int",
                "(SELECT %s)",
                "abs(%s)::text::int2 / 2"
            })
    void nestingWithoutEndIsRefused(String form) {
        String expression = "id";
        for (int depth = 0; depth < 2000; depth++) {
            expression = form.formatted(expression);
        }
        assertTooComplex("SELECT " + expression + " FROM a");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "nullif(%s, 1)",
                "(%s BETWEEN 1 AND 2)::int",
                "greatest(%s, 0.5, 1)",
                "(ARRAY[1])[%s]",
                "((1, 2) IN (SELECT %s, 2))::int",
                "(SELECT nullif(%s, 1))"
            })
    void rewritesThatDoubleAtEachLevelAreRefused(String form) {
        String expression = "id";
        for (int depth = 0; depth < 28; depth++) {
            expression = form.formatted(expression);
        }
        assertTooComplex("SELECT " + expression + " FROM a");
    }

    @Test
    void longListsAreAccepted() {
        String ids = IntStream.range(0, 30_000).mapToObj(Integer::toString).collect(Collectors.joining(", "));
        Binding binding = translate("SELECT 1 FROM a WHERE id IN (" + ids + ")").bind(new FixedExecution(List.of()));
        assertThat(((Filter.In) binding.scans().getFirst().filter()).values()).hasSize(30_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"repeat('ab', $1)", "lpad('a', $1)", "(repeat('a', 40) ~ ('(.*a){20}' || $1::int))::text"})
    void workThatTheEngineCannotInterruptIsBounded(String expression) {
        Translation translation = translate("SELECT " + expression);
        assertThatExceptionOfType(PgException.class)
                .isThrownBy(() -> translation.bind(new FixedExecution(List.of("2000000000"))))
                .satisfies(error -> assertThat(error.state()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
    }

    /** Whatever a token's place is taken by, the result is a translation or an error for the client. */
    @Test
    void damagedQueriesFailCleanly() {
        List<String> queries = Corpus.queries("ordinary").stream()
                .map(probe -> probe.sql()
                        .replaceAll("orders|items", "a")
                        .replaceAll("customers|products", "b")
                        .replaceAll("total|price|credit", "amount")
                        .replaceAll("status|name|region", "note")
                        .replaceAll("placed_at|shipped_at|due", "at")
                        .replaceAll("\\w+_id", "owner")
                        .replace("?", "$1"))
                .toList();
        var random = new Random(1);
        int translated = 0;
        for (int round = 0; round < 30_000; round++) {
            String sql = queries.get(random.nextInt(queries.size()));
            String donor = queries.get(random.nextInt(queries.size()));
            Token place = pick(sql, random);
            Token other = pick(donor, random);
            String damaged = sql.substring(0, place.start()) + " "
                    + (random.nextInt(5) == 0 ? "" : donor.substring(other.start(), other.end())) + " "
                    + sql.substring(place.end());
            try {
                translated += translate(damaged).columns().isEmpty() ? 0 : 1;
            } catch (PgException e) {
                assertThat(e.state()).as(damaged).isNotEqualTo(SqlState.INTERNAL_ERROR);
            } catch (RuntimeException e) {
                throw new AssertionError(damaged, e);
            }
        }
        assertThat(translated).isGreaterThan(300);
    }

    private static Token pick(String sql, Random random) {
        List<Token> tokens = Lexer.tokenize(sql);
        return tokens.get(random.nextInt(tokens.size()));
    }

    private static void assertTooComplex(String sql) {
        assertThatExceptionOfType(PgException.class)
                .isThrownBy(() -> translate(sql))
                .satisfies(error -> assertThat(error.state()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX));
    }
}

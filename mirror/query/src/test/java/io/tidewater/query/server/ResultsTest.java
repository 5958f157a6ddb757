package io.tidewater.query.server;

import static io.tidewater.query.server.TestServer.failure;
import static io.tidewater.query.server.TestServer.rows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.QueryExecutor;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Values on their way through each executor, and the statements that wrap a query. */
@ParameterizedClass
@EnumSource(QueryExecutor.class)
class ResultsTest {
    private static TestServer server;
    private static Connection live;

    @Parameter
    QueryExecutor executor;

    @BeforeAll
    static void start(@TempDir Path dir) throws SQLException {
        server = new TestServer(dir, Map.of());
        server.commitNumbers(300_000);
        commitEveryType();
        live = server.connect();
    }

    @BeforeEach
    void chooseExecutor() {
        executor.chosenIn(live);
    }

    @AfterAll
    static void stop() throws SQLException {
        live.close();
        server.close();
    }

    @Test
    void aQueryNeverGetsTheAnswerOfOneWithOtherColumns() throws SQLException {
        var type = ColumnType.of(Kind.BIGINT);
        var columns = List.of(new Column(1, "a", type, false), new Column(2, "b", type, false));
        server.mirror.commit(
                new TableSchema(20, 1, "public", "pair", columns, List.of(1)),
                RowBlock.of(LongVector.of(10), LongVector.of(3)));
        assertThat(rows(live, "SELECT a - b FROM pair")).containsExactly("7");
        assertThat(rows(live, "SELECT b - a FROM pair")).containsExactly("-7");
    }

    /** One of DuckDB's threads meets it, and the one that fetches may hear only that it was interrupted. */
    @Test
    void anErrorAmidALargeResultIsNotTakenForACancel() {
        for (int row = 200_000; row < 300_000; row += 4000) {
            assertThat(TestServer.failure(live, "SELECT n, md5(n::text), 1 / (n - %d) FROM numbers".formatted(row)))
                    .isEqualTo("22012");
        }
    }

    @Test
    void aLabelOfUnknownPlaceIsNotGivenOne() {
        List<String> types = List.of("enum('a','b') public.state", "enum('z','b') public.state");
        for (int i = 0; i < types.size(); i++) {
            var column = new Column(1, "s", ColumnType.other(types.get(i)), true);
            server.mirror.commit(
                    new TableSchema(21, i + 1, "public", "states", List.of(column), List.of(1)),
                    RowBlock.of(BytesVector.of("a", "b")));
        }
        assertThatExceptionOfType(SQLException.class)
                .isThrownBy(() -> rows(live, "SELECT max(s) FROM states"))
                .withMessageContaining("\"a\" has not been mirrored")
                .extracting(SQLException::getSQLState)
                .isEqualTo("55000");
    }

    private static void commitEveryType() {
        List<Column> columns = new ArrayList<>();
        List<ColumnVector> vectors = new ArrayList<>();
        record Sample(ColumnType type, Object value) {}
        for (Sample sample : List.of(
                new Sample(ColumnType.of(Kind.BOOLEAN), 1L),
                new Sample(ColumnType.of(Kind.SMALLINT), -32768L),
                new Sample(ColumnType.of(Kind.INTEGER), -5L),
                new Sample(ColumnType.of(Kind.BIGINT), Long.MIN_VALUE),
                new Sample(ColumnType.of(Kind.REAL), Double.doubleToLongBits(0.1f)),
                new Sample(ColumnType.of(Kind.DOUBLE), Double.doubleToLongBits(Double.NaN)),
                new Sample(ColumnType.numeric(4, 1), -9999L),
                new Sample(ColumnType.numeric(9, 9), 1L),
                new Sample(ColumnType.numeric(38, 2), HexFormat.of().parseHex("ffffffffffffffff0000000000000000")),
                new Sample(ColumnType.of(Kind.TEXT), "longer than twelve bytes é".getBytes(UTF_8)),
                new Sample(ColumnType.of(Kind.BYTEA), new byte[] {0, -1}),
                new Sample(ColumnType.of(Kind.DATE), (long) -Integer.MAX_VALUE),
                new Sample(ColumnType.of(Kind.TIMESTAMPTZ), -1L),
                new Sample(ColumnType.of(Kind.UUID), HexFormat.of().parseHex("f0000000000000010000000000000002")),
                new Sample(ColumnType.of(Kind.JSON), "{\"a\" : 1}".getBytes(UTF_8)))) {
            columns.add(new Column(columns.size() + 1, "c" + (columns.size() + 1), sample.type(), true));
            vectors.add(ColumnVector.concat(
                    sample.value() instanceof Long number
                            ? List.of(LongVector.of(number), LongVector.allNull(1))
                            : List.of(BytesVector.repeat((byte[]) sample.value(), 1), BytesVector.allNull(1))));
        }
        server.mirror.commit(new TableSchema(2, 1, "public", "every_type", columns, List.of(1)), new RowBlock(vectors));
    }

    @Test
    void everyTypeComesBackAsPostgresPrintsIt() throws SQLException {
        rows(live, "SET TimeZone = 'UTC'");

        assertThat(rows(live, "SELECT * FROM every_type ORDER BY c1"))
                .containsExactly(
                        "t|-32768|-5|-9223372036854775808|0.1|NaN|-999.9|0.000000001|-184467440737095516.16"
                                + "|longer than twelve bytes é|\\x00ff|-infinity|1969-12-31 23:59:59.999999+00"
                                + "|f0000000-0000-0001-0000-000000000002|{\"a\" : 1}",
                        "null" + "|null".repeat(14));
    }

    @Test
    void parametersAndResultsTravelInBinary() throws SQLException {
        var id = UUID.fromString("f0000000-0000-0001-0000-000000000002");
        try (Connection binary = server.connectWith("prepareThreshold=-1");
                PreparedStatement query = binary.prepareStatement(
                        "SELECT c9, c13, c5, c11 FROM every_type WHERE c14 = ? AND c3 = ? AND c7 < ?")) {
            query.setObject(1, id);
            query.setInt(2, -5);
            query.setBigDecimal(3, new BigDecimal("-999.85"));
            ResultSet row = query.executeQuery();

            assertThat(row.next()).isTrue();
            assertThat(row.getBigDecimal(1)).isEqualTo(new BigDecimal("-184467440737095516.16"));
            assertThat(row.getObject(2, OffsetDateTime.class))
                    .isEqualTo(OffsetDateTime.parse("1969-12-31T23:59:59.999999Z"));
            assertThat(row.getFloat(3)).isEqualTo(0.1f);
            assertThat(row.getBytes(4)).containsExactly(0, -1);
        }
    }

    @ParameterizedTest(name = "{0} distinct")
    @ValueSource(ints = {5, 3000, 100_000})
    void stringsOfEveryLengthSurviveFromDictionariesOfEverySize(int distinct) throws SQLException {
        var random = new Random(distinct);
        BytesVector dictionary = BytesVector.of(IntStream.range(0, distinct)
                .mapToObj(i -> (i + "-abcdefghijklmnopqrstuvwxyz").substring(0, random.nextInt(25)))
                .toArray(String[]::new));
        var words = new BytesVector(
                dictionary.data(),
                dictionary.offsets(),
                random.ints(5000, 0, distinct).toArray(),
                null);
        var column = new Column(1, "word", ColumnType.of(Kind.TEXT), false);
        server.mirror.commit(new TableSchema(3, 1, "public", "words", List.of(column), List.of(1)), RowBlock.of(words));
        List<String> expected =
                IntStream.range(0, words.size()).mapToObj(words::text).sorted().toList();

        assertThat(rows(live, "SELECT word FROM words ORDER BY 1")).isEqualTo(expected);
        assertThat(rows(live, "SELECT count(DISTINCT word) FROM words"))
                .containsExactly(Long.toString(expected.stream().distinct().count()));
    }

    @Test
    void repeatedValuesKeepTheirNullsThroughGroupsAndFunctions() throws SQLException {
        BytesVector dictionary = BytesVector.of("ab", "a word of over twelve bytes", "unused");
        long[] nulls = Bits.allocate(6000);
        IntStream.range(0, 6000).filter(row -> row % 3 == 2).forEach(row -> Bits.set(nulls, row));
        var tags = new BytesVector(
                dictionary.data(),
                dictionary.offsets(),
                IntStream.range(0, 6000).map(row -> row % 3 % 2).toArray(),
                nulls);
        var column = new Column(1, "tag", ColumnType.of(Kind.TEXT), true);
        server.mirror.commit(new TableSchema(9, 1, "public", "tags", List.of(column), List.of(1)), RowBlock.of(tags));

        assertThat(rows(
                        live,
                        "SELECT length(max(tag)), count(*) FROM tags GROUP BY tag HAVING tag IS NOT NULL ORDER BY 1"))
                .containsExactly("2|2000", "27|2000");
        assertThat(
                        rows(
                                live,
                                "SELECT coalesce(upper(regexp_substr(tag, 'w.*')), 'none'), count(*) FROM tags GROUP BY 1 ORDER BY 1"))
                .containsExactly("WORD OF OVER TWELVE BYTES|2000", "none|4000");
    }

    @Test
    void largeResultsStreamInOrderSideBySideAndMayBeAbandoned() throws SQLException {
        try (Connection connection = server.connectWith("defaultRowFetchSize=10000")) {
            connection.setAutoCommit(false);
            ResultSet up = connection.createStatement().executeQuery("SELECT n, n FROM numbers ORDER BY 1");
            ResultSet down = connection.createStatement().executeQuery("SELECT n, n FROM numbers ORDER BY 1 DESC");
            ResultSet endless = connection.createStatement().executeQuery("SELECT a.n FROM numbers a, numbers b");
            long mismatches = 0;
            for (long n = 1; n <= 300_000; n++) {
                mismatches += up.next() && down.next() && up.getLong(1) == n && down.getLong(1) == 300_001 - n ? 0 : 1;
            }

            assertThat(mismatches).isZero();
            assertThat(up.next()).isFalse();
            assertThat(endless.next()).isTrue();
            connection.commit();
            assertThat(rows(connection, "SELECT count(*) FROM numbers")).containsExactly("300000");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {55, 56, 63})
    void aTableWithALongNameHasAFeed(int length) throws SQLException {
        String name = "t".repeat(length);
        server.mirror.commit(TestServer.numbers(100 + length, name), RowBlock.of(LongVector.of(1)));

        assertThat(rows(live, "SELECT '\"%s$changes\"'::regclass = '%s'::regclass".formatted(name, name)))
                .containsExactly("f");
        try (PreparedStatement feed = live.prepareStatement("SELECT * FROM \"" + name + "$changes\"")) {
            assertThat(feed.getMetaData().getColumnName(5)).isEqualTo("_op");
        }
    }

    @Test
    void copySendsATableOrAQuery() throws Exception {
        var copy = live.unwrap(PGConnection.class).getCopyAPI();
        var out = new StringWriter();

        assertThat(copy.copyOut("COPY public.numbers (n) TO STDOUT", new StringWriter()))
                .isEqualTo(300_000);
        copy.copyOut("COPY (SELECT n, ')' AS s FROM numbers WHERE n IN (1, 2) ORDER BY n) TO STDOUT CSV HEADER", out);
        assertThat(out).hasToString("n,s\n1,)\n2,)\n");
    }

    @Test
    void explainShowsWhatIsPushedDownAndSkipped() throws SQLException {
        assertThat(String.join("\n", rows(live, "EXPLAIN (ANALYZE, COSTS off) SELECT n FROM numbers WHERE n < 5")))
                .contains(
                        "Scan on public.numbers",
                        "Filters pushed down: n",
                        "Files: total=3 pending=1 skipped=2",
                        "Result rows: 4");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            INSERT INTO numbers VALUES (1)                     | 25006
            EXPLAIN ANALYZE DELETE FROM numbers                | 25006
            CREATE TABLE t (a int)                             | 25006
            COPY numbers FROM STDIN                            | 25006
            COPY numbers TO 'numbers.csv'                      | 42501
            LOAD 'httpfs'                                      | 0A000
            SET threads = 1                                    | 42704
            SELECT * FROM "numbers.csv"                        | 42P01
            DECLARE c CURSOR FOR SELECT 1                      | 25P01
            """)
    void refuses(String sql, String state) {
        assertThat(failure(live, sql)).isEqualTo(state);
    }

    @ParameterizedTest
    @ValueSource(strings = {"tidewater_scan(0)", "read_text('pom.xml')", "duckdb_settings()"})
    void theEnginesOwnFunctionsAreOutOfReach(String function) {
        assertThat(failure(live, "SELECT * FROM " + function)).isIn("42883", "0A000");
    }
}

package io.tidewater.pgsql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.copy.CopyOptions;
import io.tidewater.pgsql.copy.CopyReader;
import io.tidewater.pgsql.copy.CopyWriter;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.testkit.TestPostgres;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Gives the same input to the codecs and to a real PostgreSQL, and compares text, binary and errors. */
class CodecsAgainstPostgresTest {
    private static TestPostgres postgres;
    private static Connection connection;

    private final List<String> differences = new ArrayList<>();
    private final Random random = new Random(7);
    private ZoneId zone;

    @BeforeAll
    static void start() throws SQLException {
        postgres = TestPostgres.start(15);
        connection = postgres.connect("postgres");
    }

    @AfterAll
    static void stop() throws Exception {
        connection.close();
        postgres.close();
    }

    @BeforeEach
    void inUtc() throws SQLException {
        useZone("UTC");
    }

    @AfterEach
    void nothingDiffers() {
        assertThat(differences).isEmpty();
    }

    @Test
    void booleansAndIntegers() throws SQLException {
        compare("bool", "t|f| TRUE |fal|y|n|on|of|o|1|0|2||truex");
        for (String type : List.of("int2", "int4", "int8")) {
            compare(
                    type,
                    "0|-0|+7| 12 |32767|32768|-32768|-32769|2147483648|-2147483648|9223372036854775807"
                            + "|9223372036854775808|-9223372036854775808|-9223372036854775809|18446744073709551617||-|1.5|1 2|x");
        }
    }

    @Test
    void floats() throws SQLException {
        for (String type : List.of("float4", "float8")) {
            compare(
                    type,
                    "0|-0|1|100000|1000000|1234567|1e15|1e14|1e23|0.0001|0.00001|.5|5.|nan|-inf|+Infinity|4.9e-324|1e-45"
                            + "|1e-400|1e39|1e309|3.4028235e38|1.7976931348623157e308|33554450|9007199254740993|1f|1e||2e-323");
        }
        for (int i = 0; i < 1500; i++) {
            compare("float8", Double.toString(Double.longBitsToDouble(random.nextLong())));
            compare("float4", Float.toString(Float.intBitsToFloat(random.nextInt())));
            compare(i % 2 == 0 ? "float4" : "float8", random.nextInt(10_000) + "e" + random.nextInt(-8, 25));
        }
    }

    @Test
    void numerics() throws SQLException {
        compare("numeric", "NaN|inf|-Infinity|1e131072|1e-16384|0e5|1e100|1e-100");
        compare("numeric(50,2)", "NaN|Infinity");
        for (String type : List.of(
                "numeric",
                "numeric(5,2)",
                "numeric(4,4)",
                "numeric(18,0)",
                "numeric(18,7)",
                "numeric(38,10)",
                "numeric(3,-2)",
                "numeric(2,5)")) {
            compare(
                    type,
                    "0|-0.00|.5|-.005|5.|999.995|999.994|+1e2| 1E-2 |10000|0.0001|999999999999999999|1.2.3|.|-||1e");
            for (int i = 0; i < 200; i++) {
                var value = new BigDecimal(new BigInteger(random.nextInt(1, 100), random), random.nextInt(-4, 22));
                compare(type, (i % 2 == 0 ? value : value.negate()).toPlainString());
            }
        }
    }

    @Test
    void stringsAndBytes() throws SQLException {
        compare("text", "|a|żółć 🌊");
        compare("varchar(3)", "|abc|żół|ab     ");
        compare("char(3)", "|é|abc  ");
        compare("bytea", "|abc|\\x|\\x00fF 10|\\x0|\\xzz|a\\\\b\\001\\377|\\400|\\9");
        compare(
                "uuid",
                "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|{A0EEBC999C0B4EF8BB6D6BB9BD380A11}|a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11"
                        + "|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11-|a0-eebc999c0b4ef8bb6d6bb9bd380a11|");
        for (String type : List.of("json", "jsonb")) {
            compare(
                    type,
                    "{\"b\": 1,\"aa\":[1e2, -0, 1.50,null],\"b\":true, \"\":{}}| \"\\u00e9\\n\\u0001\\/\\ud83c\\udf0a\" |[]|1 2|[1,]|{a:1}|01|| |nul"
                            + "|[\"\\x\"]|\ufeff1|\"\\u0000\"|[1.]|\"a\tb\"|[");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTC", "America/New_York", "Asia/Kolkata", "Australia/Lord_Howe", "UTC+2", "-3.5"})
    void datesAndTimes(String zoneName) throws SQLException {
        useZone(zoneName);
        for (String type : List.of("date", "timestamp", "timestamptz", "timestamptz(2)")) {
            compare(
                    type,
                    "infinity|-infinity|epoch|2024-02-29|2023-02-29|2024-13-01|0000-01-01|0001-01-01|0044-03-15 BC|0044-03-15 BC +00"
                            + "|4714-11-25 BC|4714-11-20 BC|1582-10-10|20240309|3/9/2024|2024/3/9|March 9, 2024|9 mar 2024|9-Mar-2024|2024-Mar-09"
                            + "|2024-03-10 02:30|2024-11-03 01:30|2024-03-09T01:02:03Z|2024-03-09 24:00|2024-03-09 25:00|2024-03-09 23:59:60"
                            + "|1999-12-31 23:59:59.995|2024-03-09 01:02:03.1234565|2024-03-09 1:02 PM|2024-03-09 12:00 am|2024-07-09 10:00 EST"
                            + "|2024-03-09 10:00+0530|2024-03-09 10:00 -08|2024-03-09 10:00:00+05:30:15|2024-03-09 10:00+16|20240309T010203"
                            + "|2024-03-09 10:00 Europe/Paris|2024-03-09 10:00 UTC+2|2024-03-09 10:00 Mars/Olympus|1800-01-01 00:00Z"
                            + "|0100-01-01 10:00:00+01 BC|200000-07-01|5874898-01-01|2024-03|x|");
            for (int i = 0; i < 60; i++) {
                compare(
                        type,
                        Instant.ofEpochSecond(
                                        random.nextLong(-3_000_000_000L, 5_000_000_000L),
                                        random.nextInt(1_000_000) * 1000L)
                                .toString());
            }
        }
        compare("time", "0:00|24:00|24:00:01|04:05:06.789|040506|4:05 PM|04:05:06-08|2024-03-09 04:05|12|04:60");
    }

    @Test
    void intervals() throws SQLException {
        compare(
                "interval",
                "0|1|1 day|-1 days|1 year 2 mons 3 days 04:05:06.7|-1 year -2 mons +3 days -04:05:06|-1 mons 1 day|1.5 years|1.75 months"
                        + "|1.5 weeks|-0.5 days|90 min|1h30m|@ 1 day 2 hours ago|1-2|-1-2 3 4:05|100:00|-0:00:01.5|2:03.4|P1Y2M3DT4H5M6.5S|P2W|PT-1M"
                        + "|3 decades 1 century|5 ms 7 us|1 day 1 day|1 fortnight||1:60|3000000000 days");
    }

    @Test
    void arrays() throws SQLException {
        useZone("Asia/Kolkata");
        compare(
                "int4[]",
                "{}| { 1 , NULL,\"3\" } |{{1,2},{3,4}}|[0:1]={1,2}|[2][-1:-1]={{1},{2}}|[0:2]={1,2}|{{1},{2,3}}|{1,}|{1|{x}|1|{1}x");
        compare("text[]", "{a b,\"\",\"NULL\",null,\"a\\\"b\",c\\,d,\"{\",\\ x\\ }|{a\"b\"}");
        compare("numeric(5,1)[]", "{1.25,0}");
        compare("timestamptz[]", "{2024-03-09 10:00Z,infinity}");
        compare("bytea[]", "{\"\\\\x00\"}");
    }

    @Test
    void assignmentCasts() throws SQLException {
        useZone("America/New_York");
        for (String to :
                List.of("int2", "int8", "float4", "float8", "numeric", "numeric(9,2)", "numeric(30,2)", "text")) {
            compareCast("int8", to, "0|-5|40000|9007199254740993");
            compareCast("float8", to, "2.5|-3.5|0.1|1e20|1e300|1e-300|123.456789012345678|inf");
            compareCast("float4", to, "0.1|1234.5678");
            compareCast("numeric", to, "2.5|-3.505|1e30|0.10");
        }
        for (String from : List.of("date", "timestamp", "timestamptz")) {
            for (String to : List.of("date", "timestamp", "timestamptz", "text")) {
                compareCast(from, to, "infinity|-infinity|2024-03-10 02:30|1969-12-31 23:00Z");
            }
        }
        compareCast("bool", "text", "t");
        compareCast("bpchar", "text", "a  ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "(delimiter ',', null 'a')",
                "csv",
                "(format csv, quote '''', escape '\\', null 'a', header)",
                "csv force null b"
            })
    void copyFormats(String options) throws Exception {
        connection.createStatement().execute("DROP TABLE IF EXISTS pairs; CREATE TABLE pairs (a text, b text)");
        CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
        String outOptions = options.replace("force null", "force quote");
        List<Field> fields = List.of(Field.of("a", PgType.TEXT), Field.of("b", PgType.TEXT));
        List<String> pieces =
                List.of("a", "é", ",", "\t", "\"", "'", "\\\\", "\\N", "\\t", "\\101", "\\x4a", "\\,", "\n", " ");
        for (int i = 0; i < 700; i++) {
            var data = new StringBuilder(options.contains("header") ? "a,b\n" : "");
            for (int piece = random.nextInt(8); piece >= 0; piece--) {
                data.append(pieces.get(random.nextInt(pieces.size())))
                        .append(piece != 2 ? "" : options.isEmpty() ? "\t" : ",");
            }
            var expected = new StringWriter();
            try {
                connection.createStatement().execute("DELETE FROM pairs");
                copy.copyIn("COPY pairs FROM STDIN " + options, new StringReader(data.toString()));
                copy.copyOut("COPY pairs TO STDOUT " + outOptions, expected);
            } catch (SQLException e) {
                expected.write(e.getSQLState());
            }
            expect(
                    "COPY of " + data,
                    expected.toString(),
                    () -> recopied(fields, options, outOptions, data.toString().getBytes(UTF_8)));
        }
    }

    private String recopied(List<Field> fields, String inOptions, String outOptions, byte[] data) {
        var out = new Buffer(64);
        var writer = new CopyWriter(
                fields,
                CopyOptions.parse(TokenCursor.of(outOptions), CopyOptions.Direction.OUT),
                zone,
                ClientEncoding.UTF8,
                out);
        if (outOptions.contains("header")) {
            writer.writeHeader();
        }
        var reader = new CopyReader(
                "t", fields, CopyOptions.parse(TokenCursor.of(inOptions), CopyOptions.Direction.IN), zone, row -> {
                    writer.beginRow();
                    writer.writeText(row.text(0));
                    writer.writeText(row.text(1));
                    writer.endRow();
                });
        for (int at = 0; at < data.length; at++) {
            reader.feed(data, at, 1);
        }
        reader.finish();
        return out.toString();
    }

    @Test
    void damagedInputNeverEscapesAsAnotherException() {
        List<String> samples = List.of(
                "-12.50e3",
                "2024-03-09 01:02:03.5+05:30 BC",
                "1 year 2:03:04.5",
                "[1:2]={1,\"2\"}",
                "{\"a\":[1,\"\\u00e9\"]}",
                "\\x00ff");
        int refused = 0;
        for (int i = 0; i < 200_000; i++) {
            PgType type = PgType.values()[random.nextInt(PgType.values().length)];
            byte[] bytes = i % 2 == 0
                    ? samples.get(random.nextInt(samples.size())).getBytes(UTF_8)
                    : new byte[random.nextInt(1, 25)];
            for (int damage = random.nextInt(4); damage > 0; damage--) {
                bytes[random.nextInt(bytes.length)] = (byte) (i % 2 == 0 ? random.nextInt(32, 70) : random.nextInt());
            }
            try {
                var value = new Datum();
                Codecs.decode(type, i % 2 == 1, bytes, 0, bytes.length, DataType.of(type), zone, value);
                Codecs.format(DataType.of(type), value, zone);
            } catch (PgException _) {
                refused++;
            }
        }
        assertThat(refused).isBetween(50_000, 190_000);
    }

    private void compare(String typeName, String inputs) throws SQLException {
        DataType type = TypeName.parse(typeName).resolve();
        String send = ask(
                "SELECT typsend::text FROM pg_type WHERE oid = " + type.base().oid());
        for (String input : Splitter.on('|').split(inputs)) {
            String typed = Quoting.literal(input) + "::" + typeName;
            String text = ask("SELECT concat(" + typed + ")");
            expect(typed, text, () -> Codecs.normalize(input, type, zone));
            String binary = ask("SELECT encode(" + send + "(" + typed + "), 'hex')");
            if (!binary.equals(text) || binary.length() != 5) {
                expect("binary of " + typed, binary, () -> binaryOf(input, type));
                expect(
                        "text of binary " + typed,
                        text,
                        () -> textOf(HexFormat.of().parseHex(binary), type));
            }
        }
    }

    private void compareCast(String from, String to, String inputs) {
        DataType target = TypeName.parse(to).resolve();
        for (String input : Splitter.on('|').split(inputs)) {
            String cast = Quoting.literal(input) + "::" + from + "::" + to;
            expect(cast, ask("SELECT concat(" + cast + ")"), () -> {
                var value = new Datum();
                Codecs.cast(input, TypeName.parse(from).resolve().base(), target, zone, value);
                return Codecs.format(target, value, zone);
            });
        }
    }

    private String binaryOf(String input, DataType type) {
        var value = new Datum();
        var out = new Buffer(8);
        Codecs.parse(input, type, zone, value);
        Codecs.encode(type, true, value, zone, out);
        return HexFormat.of().formatHex(out.toByteArray());
    }

    private String textOf(byte[] binary, DataType type) {
        var value = new Datum();
        Codecs.decode(type.base(), true, binary, 0, binary.length, type, zone, value);
        return Codecs.format(type, value, zone);
    }

    private void expect(String what, String expected, Supplier<String> codec) {
        String actual;
        try {
            actual = codec.get();
        } catch (PgException e) {
            actual = e.state().code();
        }
        if (!actual.equals(expected)) {
            differences.add("\n%s: PostgreSQL gives %s, not %s".formatted(what, expected, actual));
        }
    }

    /** The one value of a query, or its SQLSTATE. */
    private static String ask(String sql) {
        try (var statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            ResultSet rows = statement.executeQuery(sql);
            return rows.next() ? rows.getString(1) : "";
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    private void useZone(String name) throws SQLException {
        connection.createStatement().execute("SET TimeZone = " + Quoting.literal(name));
        assertThat(TimeZones.settingName(name, ZoneDatabase.BUILT_IN)).isEqualTo(ask("SHOW TimeZone"));
        zone = TimeZones.ofSetting(TimeZones.settingName(name, ZoneDatabase.BUILT_IN), ZoneDatabase.BUILT_IN)
                .orElseThrow();
    }
}

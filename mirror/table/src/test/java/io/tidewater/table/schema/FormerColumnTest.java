package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormerColumnTest {
    @ParameterizedTest(name = "{1} as {0} is {3} as {2}")
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            int4 | 42 | numeric 10 2 | 42.00
            int4 | 2000000000 | numeric 10 2 |
            int8 | 7 | int2 | 7
            int8 | 70000 | int2 |
            int8 | 9007199254740993 | float8 |
            int4 | 1 | bool | t
            int4 | 2 | bool |
            int4 | 20240101 | date |
            bool | t | int4 | 1
            bool | f | text | false
            numeric 10 2 | 1.20 | numeric 10 1 | 1.2
            numeric 10 2 | 1.25 | numeric 10 1 |
            numeric 10 2 | 42.00 | int4 | 42
            numeric 30 2 | -0.01 | numeric 50 3 | -0.010
            numeric | NaN | numeric 10 2 |
            numeric | NaN | float8 | NaN
            float8 | 1.5 | numeric 12 2 | 1.50
            float8 | 0.30000000000000004 | numeric 12 2 |
            float8 | 0.1234567891 | float4 |
            float8 | 1e+20 | numeric | 100000000000000000000
            text | 12 | int4 | 12
            text | abc | int4 |
            text | 1.5 | int4 |
            text | A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11 | uuid | a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11
            text | 2024-01-02 | date | 2024-01-02
            text | 2024-01-02 10:00 | date |
            text | 01/02/2024 | date |
            text | today | date |
            text | 2024-01-02T10:00:00+02:00 | timestamptz | 2024-01-02 08:00:00+00
            text | 2024-01-02 10:00 | timestamptz |
            text | 2024-01-02 10:00+02 | timestamp |
            text | {1,2} | _int4 | {1,2}
            json | {"b":1, "a":  2} | jsonb | {"a": 2, "b": 1}
            jsonb | 7 | int4 | 7
            timestamp | 2024-01-01 00:00:00 | date | 2024-01-01
            timestamp | 2024-01-01 00:00:01 | date |
            timestamp | 2024-01-01 00:00:00 | timestamptz |
            date | -infinity | timestamp | -infinity
            date | 5000000-01-01 | timestamp |
            _int4 | {1,NULL} | _numeric | {1,NULL}
            _numeric | {1.5} | _int4 |
            _timestamp | {"2024-01-01 00:00:00"} | _timestamptz |
            """)
    void aValueKeepsItsWorthOrHasNoEqual(String from, String value, String to, @Nullable String equal) {
        assertThat(converted(type(from), value, type(to), Optional.empty())).isEqualTo(Optional.ofNullable(equal));
    }

    @Test
    void aTimeKeepsDigitsThatItsNewTypeWouldRound() {
        assertThat(converted(
                        type("timestamp"),
                        "2026-07-01 12:00:00.6",
                        new DataType(PgType.TIMESTAMPTZ, 0),
                        Optional.of(ZoneId.of("+02:00"))))
                .contains("2026-07-01 10:00:00.6+00");
    }

    @Test
    void onlyALabelIsAValueOfAnEnum() {
        var conversion = new Conversion(type("text"), type("text"), Optional.empty());
        var state = new Column(1, "c", ColumnType.other("enum('paid','it''s') public.state"), true);
        var former = new FormerColumn(column(type("text")), conversion, state);

        assertThat(former.convert(text("it's"))).contains(text("it's"));
        assertThat(former.convert(text("pai"))).isEmpty();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            SAME | -1 | _int4 | {1} | _int8 | {1}
            PADDED | 3 | text | a | bpchar | 'a  '
            PADDED | -1 | bpchar | 'a  ' | text | a
            NUMBER | 2 | int4 | 7 | numeric 20 2 | 7.00
            NUMBER | -1 | numeric 5 2 | 7.00 | text | 7.00
            MIDNIGHT | -1 | date | 2024-01-01 | timestamp | 2024-01-01 00:00:00
            INSTANT | -1 | timestamp | 2024-01-01 09:00:00 | timestamptz | 2024-01-01 00:00:00+00
            WALL_CLOCK | -1 | timestamptz | 2024-01-01 00:00:00+00 | timestamp | 2024-01-01 09:00:00
            """)
    void theCastsOfFormat3AreStillRead(String cast, String size, String from, String value, String to, String equal) {
        ColumnType old = column(type(from)).type();
        var stored = new Column(
                1 + Column.ID_STEP,
                "c",
                column(type(to)).type(),
                true,
                Optional.empty(),
                Attributes.of(Map.of(
                        "former.cast",
                        cast,
                        "former.size",
                        size,
                        "former.zone",
                        "Asia/Tokyo",
                        "former.kind",
                        old.kind().name(),
                        "former.precision",
                        Integer.toString(old.precision()),
                        "former.scale",
                        Integer.toString(old.scale()))));

        FormerColumn former = FormerColumn.of(stored).orElseThrow();

        assertThat(former.column().id()).isOne();
        assertThat(former.convert(parsed(value, type(from)))).contains(parsed(equal, type(to)));
    }

    /** By way of the stored attributes. */
    private static Optional<String> converted(DataType from, String text, DataType to, Optional<ZoneId> zone) {
        Column successor = new FormerColumn(column(from), new Conversion(from, to, zone), column(to)).succeededAs(2);
        return FormerColumn.of(successor)
                .orElseThrow()
                .convert(parsed(text, from))
                .map(value -> {
                    var datum = new Datum();
                    switch (value) {
                        case Value.OfLong(long number) -> datum.setLong(number);
                        case Value.OfBytes(byte[] bytes) -> datum.setBytes(bytes);
                    }
                    return Codecs.format(to, datum, ZoneOffset.UTC);
                });
    }

    private static Value parsed(String text, DataType type) {
        var datum = new Datum();
        Codecs.parse(text, type, ZoneOffset.UTC, datum);
        return type.isLong() ? new Value.OfLong(datum.asLong()) : new Value.OfBytes(datum.copyBytes());
    }

    private static Value text(String text) {
        return new Value.OfBytes(text.getBytes(UTF_8));
    }

    private static Column column(DataType type) {
        return new Column(1, "c", PgTypes.stored(type).orElse(ColumnType.other(type.toString())), true);
    }

    private static DataType type(String words) {
        String[] parts = words.split(" ", -1);
        return parts.length == 1
                ? DataType.of(PgType.byName(words).orElseThrow())
                : DataType.numeric(Integer.parseInt(parts[1]), Integer.parseInt(parts[2]));
    }
}

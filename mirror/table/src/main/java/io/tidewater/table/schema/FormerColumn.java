package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.pgsql.codec.TimeZones;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * A column as it was before another type gave it another id. Files that have only the former id, which old entries of the
 * feed are in, are read through the conversion.
 *
 * @param column may have a former column in turn
 * @param successor the column that its values are converted for
 */
public record FormerColumn(Column column, Conversion conversion, Column successor) {
    private static final String TOPIC = "former";
    private static final String ID = "id";
    private static final String FROM = "from";
    private static final String TO = "to";
    private static final String MODIFIER = "_modifier";
    private static final String ZONE = "zone";
    private static final String KIND = "kind";
    private static final String PRECISION = "precision";
    private static final String SCALE = "scale";
    private static final String ENUM = "enum(";
    private static final int MOST_DIGITS = 1000;

    public static Optional<FormerColumn> of(Column column) {
        return column.attributes().get(TOPIC + "." + KIND).map(kind -> {
            Attributes former = column.attributes().topic(TOPIC);
            var type =
                    new ColumnType(ColumnType.Kind.valueOf(kind), number(former, PRECISION), number(former, SCALE), "");
            int id = former.get(ID).map(Integer::valueOf).orElse(column.id() - Column.ID_STEP);
            Optional<ZoneId> zone = former.get(ZONE).map(TimeZones::ofId);
            return new FormerColumn(
                    new Column(id, column.name(), type, true, Optional.empty(), former),
                    former.get("cast")
                            .map(cast -> ofFormat3(cast, number(former, "size"), zone))
                            .orElseGet(() -> new Conversion(dataType(former, FROM), dataType(former, TO), zone)),
                    column);
        });
    }

    private static Conversion ofFormat3(String cast, int size, Optional<ZoneId> zone) {
        DataType text = DataType.of(PgType.TEXT);
        DataType numeric = DataType.of(PgType.NUMERIC);
        DataType local = DataType.of(PgType.TIMESTAMP);
        DataType instant = DataType.of(PgType.TIMESTAMPTZ);
        return switch (cast) {
            case "PADDED" -> new Conversion(DataType.of(PgType.BPCHAR), size < 0 ? text : DataType.bpchar(size), zone);
            case "NUMBER" -> new Conversion(numeric, size < 0 ? numeric : DataType.numeric(MOST_DIGITS, size), zone);
            case "MIDNIGHT" -> new Conversion(DataType.of(PgType.DATE), local, zone);
            case "INSTANT" -> new Conversion(local, instant, zone);
            case "WALL_CLOCK" -> new Conversion(instant, local, zone);
            default -> new Conversion(text, text, zone);
        };
    }

    /** The same, if a file that lacks the column has its values under an earlier id. */
    public static Optional<FormerColumn> storedIn(IntPredicate hasId, Column column) {
        return of(column)
                .filter(former -> hasId.test(former.column.id())
                        || storedIn(hasId, former.column).isPresent());
    }

    /** The attributes of a column's next version under the same id. */
    public static Attributes keptIn(Attributes next, Column column) {
        return DroppedFields.keptIn(next, column)
                .withTopic(TOPIC, column.attributes().topic(TOPIC));
    }

    /** The successor under an id, with this column as its former one, and the equal of its default. */
    public Column succeededAs(int id) {
        Attributes own = Attributes.of(Map.of(
                        ID,
                        Integer.toString(column.id()),
                        FROM,
                        Integer.toString(conversion.from().base().oid()),
                        FROM + MODIFIER,
                        Integer.toString(conversion.from().typmod()),
                        TO,
                        Integer.toString(conversion.to().base().oid()),
                        TO + MODIFIER,
                        Integer.toString(conversion.to().typmod()),
                        KIND,
                        column.type().kind().name(),
                        PRECISION,
                        Integer.toString(column.type().precision()),
                        SCALE,
                        Integer.toString(column.type().scale())))
                .with(ZONE, conversion.zone().map(ZoneId::getId));
        return new Column(
                id,
                successor.name(),
                successor.type(),
                true,
                column.initialDefault().flatMap(this::convert).or(successor::initialDefault),
                successor.attributes().withTopic(TOPIC, keptIn(own, column)));
    }

    /** Empty if the successor's type has no equal value. */
    public Optional<Value> convert(Value value) {
        try {
            return conversion
                    .apply(printed(value, column.type()))
                    .filter(this::isLabelIfAny)
                    .map(text -> held(text, successor.type()));
        } catch (PgException _) {
            return Optional.empty();
        }
    }

    private boolean isLabelIfAny(String text) {
        String name = successor.type().sourceName();
        return !name.startsWith(ENUM)
                || name.endsWith("[]")
                || ("," + name.substring(ENUM.length(), name.lastIndexOf(") ")) + ",")
                        .contains(",'" + text.replace("'", "''") + "',")
                || FormerLabels.of(successor).containsKey(text);
    }

    private static String printed(Value value, ColumnType type) {
        var datum = new Datum();
        switch (value) {
            case Value.OfLong(long number) -> datum.setLong(number);
            case Value.OfBytes(byte[] bytes) -> datum.setBytes(bytes);
        }
        return isText(type) ? datum.asString() : Codecs.format(PgTypes.of(type), datum, ZoneOffset.UTC);
    }

    /** The stored form of a value's text. Throws {@link PgException} if the type has no such value. */
    public static Value held(String text, ColumnType type) {
        if (isText(type)) {
            return new Value.OfBytes(text.getBytes(UTF_8));
        }
        var datum = new Datum();
        Codecs.parse(text, PgTypes.of(type), ZoneOffset.UTC, datum);
        return type.isLong() ? new Value.OfLong(datum.asLong()) : new Value.OfBytes(datum.copyBytes());
    }

    private static boolean isText(ColumnType type) {
        return switch (type.kind()) {
            case TEXT, VARCHAR, JSON, OTHER -> true;
            default -> false;
        };
    }

    private static DataType dataType(Attributes attributes, String name) {
        return new DataType(PgType.byOid(number(attributes, name)).orElseThrow(), number(attributes, name + MODIFIER));
    }

    private static int number(Attributes attributes, String name) {
        return Integer.parseInt(attributes.get(name).orElseThrow());
    }
}

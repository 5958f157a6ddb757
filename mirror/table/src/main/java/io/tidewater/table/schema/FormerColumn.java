package io.tidewater.table.schema;

import io.tidewater.pgsql.codec.TimeZones;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * A column as it was before a wider type gave it another id. Files that have only the former id, which old entries of the
 * feed are in, are read through the conversion.
 *
 * @param column may have a former column in turn
 * @param successor the type that its values are converted to
 */
public record FormerColumn(Column column, Conversion conversion, ColumnType successor) {
    private static final String TOPIC = "former";
    private static final String CAST = "cast";
    private static final String SIZE = "size";
    private static final String ZONE = "zone";
    private static final String KIND = "kind";
    private static final String PRECISION = "precision";
    private static final String SCALE = "scale";

    public static Optional<FormerColumn> of(Column column) {
        return column.attributes().get(TOPIC + "." + CAST).map(cast -> {
            Attributes former = column.attributes().topic(TOPIC);
            var type = new ColumnType(
                    ColumnType.Kind.valueOf(former.get(KIND).orElseThrow()),
                    number(former, PRECISION),
                    number(former, SCALE),
                    "");
            return new FormerColumn(
                    new Column(column.id() - Column.ID_STEP, column.name(), type, true, Optional.empty(), former),
                    new Conversion(
                            Conversion.Kind.valueOf(cast),
                            number(former, SIZE),
                            former.get(ZONE).map(TimeZones::ofId).orElse(ZoneOffset.UTC)),
                    column.type());
        });
    }

    /** The same, if a file that lacks the column has its values under an earlier id. */
    public static Optional<FormerColumn> storedIn(IntPredicate hasId, Column column) {
        return of(column)
                .filter(former -> hasId.test(former.column.id())
                        || storedIn(hasId, former.column).isPresent());
    }

    /** The attributes of a column's next version under the same id. */
    public static Attributes keptIn(Attributes next, Column column) {
        return next.withTopic(TOPIC, column.attributes().topic(TOPIC));
    }

    /** The attributes of the column that takes this one's place. */
    public Attributes listedIn(Attributes next) {
        Attributes own = Attributes.of(Map.of(
                CAST, conversion.kind().name(),
                SIZE, Integer.toString(conversion.size()),
                ZONE, conversion.zone().getId(),
                KIND, column.type().kind().name(),
                PRECISION, Integer.toString(column.type().precision()),
                SCALE, Integer.toString(column.type().scale())));
        return next.withTopic(TOPIC, keptIn(own, column));
    }

    public Value convert(Value value) {
        return conversion.apply(value, column.type(), successor);
    }

    /** @param side -1 for the lower bound of some values, 1 for the upper */
    public Value convertBound(Value bound, int side) {
        return conversion.bound(bound, side, column.type(), successor);
    }

    private static int number(Attributes attributes, String name) {
        return Integer.parseInt(attributes.get(name).orElseThrow());
    }
}

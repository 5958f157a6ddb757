package io.tidewater.postgres.schema;

import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Conversion;
import io.tidewater.table.schema.Conversion.Kind;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The changes of type after which every value of the old type has an equal one in the new. */
final class Widenings {
    private static final int AS_IS = -1;
    private static final int ALL_FIELDS = 0x7fff << 16;
    private static final int ALL_DIGITS = 6;
    private static final Map<PgType, Integer> INTEGER_DIGITS = Map.of(PgType.INT2, 5, PgType.INT4, 10, PgType.INT8, 19);

    private Widenings() {}

    /**
     * The two column types are how the mirror holds the values before and after.
     *
     * @param zone the one that the cast went by, if that is known
     */
    static Optional<Conversion> between(
            SourceColumn before, ColumnType held, SourceColumn now, ColumnType toHold, @Nullable ZoneId zone) {
        DataType from = before.dataType();
        DataType to = now.dataType();
        boolean wasText = held.kind() == ColumnType.Kind.OTHER;
        boolean staysText = wasText && toHold.kind() == ColumnType.Kind.OTHER;
        if (isNumber(from) && (holdsAnyText(to) || (holdsNumber(from, to) && (staysText || !wasText)))) {
            return of(Kind.NUMBER, to.base() == PgType.NUMERIC && to.hasModifier() ? to.scale() : AS_IS);
        }
        if (holdsString(from, to)) {
            // A char without a length keeps whatever spaces it is given.
            return to.base() != PgType.BPCHAR
                    ? of(from.base() == PgType.BPCHAR ? Kind.PADDED : Kind.SAME, AS_IS)
                    : to.hasModifier() ? of(Kind.PADDED, to.length()) : of(Kind.SAME, AS_IS);
        }
        if (held.kind() == ColumnType.Kind.DATE && toHold.kind() == ColumnType.Kind.TIMESTAMP) {
            return of(Kind.MIDNIGHT, AS_IS);
        }
        if (zone != null && before.isTimestamp() && now.isTimestamp() && from.base() != to.base()) {
            Kind kind = to.base() == PgType.TIMESTAMP ? Kind.WALL_CLOCK : Kind.INSTANT;
            return Optional.of(new Conversion(kind, AS_IS, zone)).filter(_ -> keepsSeconds(from, to));
        }
        boolean printsAlike = (before.type() == now.type() && !to.hasModifier())
                || ((from.base().isArray() && to.base().isArray())
                        ? printsAlike(element(from), element(to))
                        : printsAlike(from, to));
        return (staysText && printsAlike) || (before.isEnum() && holdsAnyText(to))
                ? of(Kind.SAME, AS_IS)
                : Optional.empty();
    }

    /** For two types of time. The upper half of an interval's modifier says which fields it has. */
    static boolean keepsSeconds(DataType from, DataType to) {
        return (fullModifier(to) >> 16) == (fullModifier(from) >> 16) && fullModifier(to) >= fullModifier(from);
    }

    private static int fullModifier(DataType time) {
        return time.hasModifier() ? time.typmod() : (time.base() == PgType.INTERVAL ? ALL_FIELDS : 0) | ALL_DIGITS;
    }

    private static boolean printsAlike(DataType from, DataType to) {
        return switch (from.base()) {
            case INT2, INT4, INT8, NUMERIC -> holdsNumber(from, to) && (!to.hasModifier() || to.scale() == scale(from));
            case TEXT, VARCHAR -> holdsString(from, to) && to.base() != PgType.BPCHAR;
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> to.base() == from.base() && keepsSeconds(from, to);
            default -> false;
        };
    }

    private static boolean holdsNumber(DataType from, DataType to) {
        if (to.base() == PgType.NUMERIC && !to.hasModifier()) {
            return true;
        }
        return isNumber(to)
                && (to.base() == PgType.NUMERIC || from.base() != PgType.NUMERIC)
                && (from.base() != PgType.NUMERIC || from.hasModifier())
                && scale(to) >= scale(from)
                && wholeDigits(to) >= wholeDigits(from);
    }

    private static boolean holdsString(DataType from, DataType to) {
        return isString(from)
                && isString(to)
                && (!to.hasModifier() || (from.hasModifier() && to.length() >= from.length()));
    }

    private static boolean holdsAnyText(DataType type) {
        return (type.base() == PgType.TEXT || type.base() == PgType.VARCHAR) && !type.hasModifier();
    }

    private static boolean isNumber(DataType type) {
        return type.base() == PgType.NUMERIC || INTEGER_DIGITS.containsKey(type.base());
    }

    private static boolean isString(DataType type) {
        return type.base() == PgType.TEXT || type.base() == PgType.VARCHAR || type.base() == PgType.BPCHAR;
    }

    private static int scale(DataType number) {
        return number.base() == PgType.NUMERIC ? number.scale() : 0;
    }

    private static int wholeDigits(DataType number) {
        return INTEGER_DIGITS.getOrDefault(number.base(), number.precision() - number.scale());
    }

    private static DataType element(DataType array) {
        return new DataType(array.base().element(), array.typmod());
    }

    private static Optional<Conversion> of(Kind kind, int size) {
        return Optional.of(new Conversion(kind, size, ZoneOffset.UTC));
    }
}

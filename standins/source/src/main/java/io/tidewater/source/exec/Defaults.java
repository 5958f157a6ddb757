package io.tidewater.source.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.source.schema.Table;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.Value;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL keeps a default as it was written, and fits it to its column at each use. So after {@code real DEFAULT 0.1}
 * has become double precision, old rows hold what the real held, and new ones 0.1. A varchar's trailing spaces are alike.
 */
final class Defaults {
    private Defaults() {}

    /** What {@link Table#writtenDefaults} must keep of a new column's default, given before it was fitted. */
    static Optional<String> written(Column column, Operand unfitted, Execution run) {
        Value fitted = column.initialDefault().orElse(null);
        Kind kind = column.type().kind();
        if (kind == Kind.REAL
                && unfitted.as(DataType.of(PgType.FLOAT8)).value(run) instanceof Value.OfLong(long bits)
                && (!new Value.OfLong(bits).equals(fitted) || isRounded(column))) {
            return Optional.of(Double.toString(Double.longBitsToDouble(bits)));
        }
        if (kind == Kind.VARCHAR
                && unfitted.as(DataType.of(PgType.TEXT)).value(run) instanceof Value.OfBytes(byte[] text)
                && fitted instanceof Value.OfBytes(byte[] kept)
                && text.length > kept.length) {
            return Optional.of(new String(text, UTF_8));
        }
        return Optional.empty();
    }

    /** Releases before 0.4.0 kept only the real, and 0.1, '0.1' and 0.100000001 all give the same one. */
    static void requireKnownBeforeWidening(Table table, Column column) {
        if (isRounded(column) && !table.writtenDefaults().containsKey(column.id())) {
            throw PgException.unsupported("widening a real column whose default an earlier release rounded")
                    .withHint("Add a column of the wider type, copy the values, and drop this one.");
        }
    }

    /** Whether the default is a real that differs from the shortest decimal that gives it. */
    private static boolean isRounded(Column column) {
        if (column.type().kind() == Kind.REAL
                && column.initialDefault().orElse(null) instanceof Value.OfLong(long bits)) {
            double real = Double.longBitsToDouble(bits);
            return Double.compare(real, Double.parseDouble(Float.toString((float) real))) != 0;
        }
        return false;
    }

    /** The table's columns, each with the default that a new row gets. */
    static List<Column> forNewRows(Table table) {
        return table.writtenDefaults().isEmpty()
                ? table.columns()
                : table.columns().stream()
                        .map(column -> fit(column, table.writtenDefaults().get(column.id())))
                        .toList();
    }

    private static Column fit(Column column, @Nullable String written) {
        if (written == null || column.type().kind() == Kind.REAL) {
            return column;
        }
        Value value = column.type().kind() == Kind.DOUBLE
                ? new Value.OfLong(Double.doubleToLongBits(Double.parseDouble(written)))
                : new Value.OfBytes(cut(written, column.type().precision()).getBytes(UTF_8));
        return new Column(column.id(), column.name(), column.type(), column.nullable(), Optional.of(value));
    }

    /** @param characters 0 for no limit */
    private static String cut(String text, int characters) {
        return characters == 0 || text.codePointCount(0, text.length()) <= characters
                ? text
                : text.substring(0, text.offsetByCodePoints(0, characters));
    }
}

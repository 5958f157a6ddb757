package io.tidewater.query.table;

import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.PrintedType;
import io.tidewater.pgsql.type.TypeIdentity;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.query.view.StoredColumn;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.PgTypes;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.VectorBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** How a table holds the columns of a result: as the mirror would, had they been the source's. */
public final class StoredTypes {
    private static final Set<TypeIdentity> OF_A_SESSION =
            Set.of(PrintedType.MONEY, PrintedType.TSTZRANGE, PrintedType.TSTZMULTIRANGE);

    private StoredTypes() {}

    public static StoredColumn columnOf(String name, ResultColumn result, boolean notNull) {
        SqlType type = result.type();
        Field field = result.field();
        ColumnType held = PgTypes.stored(new DataType(field.type().base(), field.modifier()))
                .filter(_ -> field.printed() == null)
                .orElseGet(() -> ColumnType.other(nameOf(type, field.modifier())));
        if (!keepsMeaning(type) || !SqlType.of(held).plain().equals(type)) {
            throw PgException.unsupported("storing the column \"%s\" of type %s".formatted(name, type))
                    .withHint("Cast it to text.");
        }
        Optional<Long> collation = result.collation().stream()
                .filter(id -> type.isCollatable() && id != type.defaultCollation())
                .boxed()
                .findFirst();
        return new StoredColumn(name, held, field.modifier(), collation, notNull);
    }

    /** Whether its text means the same in every session, and after any change at the source. */
    private static boolean keepsMeaning(SqlType type) {
        SqlType scalar = type.scalar();
        return switch (scalar.kind()) {
            case RECORD, UNKNOWN, ARRAY, CHAR -> false;
            case OPAQUE ->
                scalar.isCitext()
                        || !(scalar.identity() instanceof UserType || OF_A_SESSION.contains(scalar.identity()));
            default -> !scalar.kind().isObjectId();
        };
    }

    private static String nameOf(SqlType type, int modifier) {
        String name = SqlTypes.format(type, modifier);
        return type.scalar().is(Kind.ENUM)
                ? type.scalar().labels().stream().map(Quoting::literal).collect(Collectors.joining(",", "enum(", ") "))
                        + name
                : type.is(Kind.BPCHAR) && modifier < 0 ? "bpchar" : name;
    }

    /** A result's values in the column's form. They already have its type. */
    static ColumnVector converted(ColumnVector values, DuckType from, StoredColumn column) {
        ColumnType to = column.type();
        boolean isNumber = from.kind() == DuckType.Kind.DECIMAL
                || from.kind() == DuckType.Kind.HUGEINT
                || (values instanceof LongVector && column.dataType().base() == PgType.NUMERIC);
        if (values.nullCount() == values.size()) {
            return ColumnVector.repeat(to, null, values.size());
        } else if (isNumber && to.kind() == ColumnType.Kind.NUMERIC && from.scale() == to.scale()) {
            if (to.isLong() == values instanceof LongVector) {
                return values;
            } else if (values instanceof LongVector narrow) {
                return narrow.widened();
            }
        } else if (!isNumber && (from.kind() != DuckType.Kind.VARCHAR || isText(to))) {
            return values;
        }
        DataType type = column.dataType();
        VectorBuilder out = VectorBuilder.of(to, values.size());
        var value = new Datum();
        for (int row = 0; row < values.size(); row++) {
            if (values.isNull(row)) {
                value.setNull();
            } else if (!isNumber) {
                Codecs.parse(((BytesVector) values).text(row), type, ZoneOffset.UTC, value);
            } else if (isText(to)) {
                value.setBytes(number(values, row, from.scale()).getBytes(StandardCharsets.US_ASCII));
            } else {
                Codecs.parse(number(values, row, from.scale()), type, ZoneOffset.UTC, value);
            }
            add(value, out);
        }
        return out.build();
    }

    private static boolean isText(ColumnType type) {
        return switch (type.kind()) {
            case TEXT, VARCHAR, JSON, OTHER -> true;
            default -> false;
        };
    }

    private static String number(ColumnVector values, int row, int scale) {
        BigDecimal number = switch (values) {
            case LongVector narrow -> BigDecimal.valueOf(narrow.get(row), scale);
            case BytesVector wide -> new BigDecimal(new BigInteger(wide.get(row)), scale);
        };
        return number.toPlainString();
    }

    static void add(Datum value, VectorBuilder out) {
        if (value.isNull()) {
            out.addNull();
        } else if (out instanceof LongVector.Builder longs) {
            longs.add(value.asLong());
        } else {
            ((BytesVector.Builder) out).add(value.array(), value.offset(), value.length());
        }
    }
}

package io.tidewater.source.exec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.PgTypes;

/** The column types that the source stores, and how one may change into another. */
public final class Types {
    static final DataType NUMERIC = DataType.of(PgType.NUMERIC);

    private Types() {}

    /** @throws PgException 0A000 unless a column may have this type */
    static ColumnType forColumn(DataType type) {
        if (type.base() == PgType.NUMERIC && !type.isFixedNumeric()) {
            throw PgException.unsupported("a column of type " + type)
                    .withHint("Use numeric(p,s) with at most 38 digits, and a scale from 0 to p.");
        }
        // Other modifiers are not stored. A timestamp's is its digits, and it has six anyway.
        return PgTypes.stored(type)
                .filter(stored -> stored.kind() == Kind.NUMERIC
                        || stored.kind() == Kind.VARCHAR
                        || !type.hasModifier()
                        || type.typmod() == 6)
                .orElseThrow(() -> PgException.unsupported("a column of type " + type));
    }

    /** Whether every value of one type is a value of the other, with no row rewritten. */
    public static boolean widens(ColumnType from, ColumnType to) {
        return from.equals(to)
                || switch (to.kind()) {
                    case INTEGER -> from.kind() == Kind.SMALLINT;
                    case BIGINT -> from.kind() == Kind.SMALLINT || from.kind() == Kind.INTEGER;
                    case DOUBLE -> from.kind() == Kind.REAL;
                    case NUMERIC ->
                        from.kind() == Kind.NUMERIC && from.scale() == to.scale() && from.precision() <= to.precision();
                    case TEXT, VARCHAR ->
                        (from.kind() == Kind.VARCHAR || from.kind() == Kind.TEXT)
                                && (to.precision() == 0
                                        || (from.precision() > 0 && from.precision() <= to.precision()));
                    default -> false;
                };
    }

    static boolean isDated(PgType type) {
        return type == PgType.DATE || type == PgType.TIMESTAMP || type == PgType.TIMESTAMPTZ;
    }
}

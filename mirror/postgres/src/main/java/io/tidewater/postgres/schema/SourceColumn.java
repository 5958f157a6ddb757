package io.tidewater.postgres.schema;

import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.PgTypes;
import java.util.Objects;
import java.util.Set;

/**
 * A column as {@code describe_column} in {@code describe.sql} gives it.
 *
 * @param number PostgreSQL's, which is also the column's id in the mirror
 * @param spelledBy the keys of those among its table's spellings that its values print by
 * @param type the declared type, or the one under it if that is a domain
 * @param stamp the transaction that last wrote its definition; zero up to version 0.3.0
 */
public record SourceColumn(
        int number,
        String name,
        boolean notNull,
        long declaredType,
        int declaredTypmod,
        long type,
        int typmod,
        String typeName,
        Set<Long> spelledBy,
        Attributes attributes,
        long stamp) {

    public SourceColumn {
        spelledBy = Objects.requireNonNullElse(spelledBy, Set.of());
    }

    /** {@link PgType#UNKNOWN} for a type that has no codec here. */
    public DataType dataType() {
        return new DataType(PgType.byOid((int) type).orElse(PgType.UNKNOWN), typmod);
    }

    boolean isTimestamp() {
        return dataType().base() == PgType.TIMESTAMP || dataType().base() == PgType.TIMESTAMPTZ;
    }

    /** Whether its type has values that the mirror's own cannot hold, and it takes a type that lacks those. */
    boolean losesUnfitValuesAs(SourceColumn now) {
        return isTimestamp() ? !now.isTimestamp() : dataType().base() == PgType.NUMERIC && now.type != type;
    }

    boolean holdsComposite() {
        return !spelledBy.isEmpty() && !typeName.startsWith("enum(");
    }

    public boolean isEnum() {
        return typeName.startsWith("enum ") || (typeName.startsWith("enum(") && !typeName.endsWith("[]"));
    }

    /** The mirror's own type for the column, where one holds its ordinary values. */
    ColumnType mirrorType() {
        return PgTypes.stored(dataType()).orElseGet(this::textType);
    }

    /** The type that holds every value, as PostgreSQL's text for it. */
    ColumnType textType() {
        return ColumnType.other(dataType().base() == PgType.NUMERIC ? "numeric" : typeName);
    }
}

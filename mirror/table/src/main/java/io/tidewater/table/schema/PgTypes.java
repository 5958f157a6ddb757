package io.tidewater.table.schema;

import com.google.common.collect.ImmutableBiMap;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.table.schema.ColumnType.Kind;
import java.util.Objects;
import java.util.Optional;

/** Which of PostgreSQL's types each column type stands for. Sources and the SQL dialect all go by this one table. */
public final class PgTypes {
    private static final ImmutableBiMap<Kind, PgType> KINDS = ImmutableBiMap.<Kind, PgType>builder()
            .put(Kind.BOOLEAN, PgType.BOOL)
            .put(Kind.SMALLINT, PgType.INT2)
            .put(Kind.INTEGER, PgType.INT4)
            .put(Kind.BIGINT, PgType.INT8)
            .put(Kind.REAL, PgType.FLOAT4)
            .put(Kind.DOUBLE, PgType.FLOAT8)
            .put(Kind.NUMERIC, PgType.NUMERIC)
            .put(Kind.TEXT, PgType.TEXT)
            .put(Kind.VARCHAR, PgType.VARCHAR)
            .put(Kind.BYTEA, PgType.BYTEA)
            .put(Kind.DATE, PgType.DATE)
            .put(Kind.TIMESTAMP, PgType.TIMESTAMP)
            .put(Kind.TIMESTAMPTZ, PgType.TIMESTAMPTZ)
            .put(Kind.UUID, PgType.UUID)
            .put(Kind.JSON, PgType.JSON)
            .buildOrThrow();

    private PgTypes() {}

    /** For any type but {@link Kind#OTHER}, which has only its {@linkplain ColumnType#sourceName name}. */
    public static DataType of(ColumnType type) {
        if (type.kind() == Kind.NUMERIC) {
            return DataType.numeric(type.precision(), type.scale());
        }
        return type.precision() > 0 ? DataType.varchar(type.precision()) : DataType.of(base(type));
    }

    /** The same without its modifier. */
    public static PgType base(ColumnType type) {
        return Objects.requireNonNull(KINDS.get(type.kind()));
    }

    /** The column type that holds this type's ordinary values, or nothing if only their text can. */
    public static Optional<ColumnType> stored(DataType type) {
        return switch (KINDS.inverse().get(type.base())) {
            case null -> Optional.empty();
            case NUMERIC ->
                type.isFixedNumeric()
                        ? Optional.of(ColumnType.numeric(type.precision(), type.scale()))
                        : Optional.empty();
            case VARCHAR -> Optional.of(ColumnType.varchar(type.hasModifier() ? type.length() : 0));
            case Kind kind -> Optional.of(ColumnType.of(kind));
        };
    }
}

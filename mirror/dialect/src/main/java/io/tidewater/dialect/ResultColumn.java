package io.tidewater.dialect;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import org.jspecify.annotations.Nullable;

/**
 * A column of the answer, as PostgreSQL describes it. The engine delivers it in the natural type for {@code type}, with
 * {@code timestamptz} as TIMESTAMP in UTC, or else as a VARCHAR that holds PostgreSQL's text for the value.
 *
 * @param modifier PostgreSQL's {@code atttypmod}, or -1
 */
public record ResultColumn(String name, SqlType type, int modifier, Field.@Nullable Origin origin) {
    public ResultColumn(String name, SqlType type, int modifier) {
        this(name, type, modifier, null);
    }

    /** The column as the protocol describes it. */
    public Field field() {
        return PgType.byOid(type.oid())
                .map(known -> new Field(name, new DataType(known, modifier), null, origin))
                .orElseGet(() -> new Field(
                        name,
                        DataType.of(PgType.TEXT),
                        new Field.Printed(
                                type.scalar().identity(), !type.scalar().equals(type)),
                        origin));
    }
}

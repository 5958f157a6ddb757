package io.tidewater.dialect;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A column of the answer, as PostgreSQL describes it. The engine delivers it in the natural type for {@code type}, with
 * {@code timestamptz} as TIMESTAMP in UTC, or else as a VARCHAR that holds PostgreSQL's text for the value.
 *
 * @param modifier PostgreSQL's {@code atttypmod}, or -1
 * @param collation its id, for a field of a row type whose declaration tells it
 */
public record ResultColumn(
        String name, SqlType type, int modifier, Field.@Nullable Origin origin, OptionalLong collation) {
    public ResultColumn(String name, SqlType type, int modifier, Field.@Nullable Origin origin) {
        this(name, type, modifier, origin, OptionalLong.empty());
    }

    public ResultColumn(String name, SqlType type, int modifier) {
        this(name, type, modifier, null);
    }

    public ResultColumn collated(long id) {
        return new ResultColumn(name, type, modifier, origin, OptionalLong.of(id));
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

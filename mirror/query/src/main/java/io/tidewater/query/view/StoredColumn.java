package io.tidewater.query.view;

import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import java.util.Optional;

/**
 * A column of a {@link StoredTable}.
 *
 * @param modifier PostgreSQL's {@code atttypmod}, or -1
 * @param collation empty for its type's
 */
public record StoredColumn(String name, ColumnType type, int modifier, Optional<Long> collation, boolean notNull) {
    Column withId(int id) {
        Attributes attributes = Attributes.NONE
                .with("modifier", Optional.of(Integer.toString(modifier)))
                .with("collation", collation.map(String::valueOf));
        return new Column(id, name, type, !notNull, Optional.empty(), attributes);
    }

    /** How the codecs know its values. Those of a type that they lack count as text. */
    public DataType dataType() {
        return new ResultColumn(name, SqlType.of(type).plain(), modifier)
                .field()
                .type();
    }

    StoredColumn named(String other) {
        return new StoredColumn(other, type, modifier, collation, notNull);
    }
}

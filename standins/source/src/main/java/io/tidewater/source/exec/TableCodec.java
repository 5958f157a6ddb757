package io.tidewater.source.exec;

import io.tidewater.source.schema.KeyCodec;
import io.tidewater.source.schema.RowCodec;
import io.tidewater.source.schema.Table;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table with the codecs of its keys and rows. */
record TableCodec(Table table, KeyCodec keys, RowCodec rows) {
    TableCodec(Table table) {
        this(table, new KeyCodec(table), new RowCodec(table));
    }

    List<Column> columns() {
        return table.columns();
    }

    /** A row in which every column has its default. */
    @Nullable
    Value[] defaults() {
        return Defaults.forNewRows(table).stream()
                .map(column -> column.initialDefault().orElse(null))
                .toArray(Value[]::new);
    }
}

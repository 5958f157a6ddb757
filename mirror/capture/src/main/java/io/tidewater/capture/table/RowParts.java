package io.tidewater.capture.table;

import io.tidewater.table.row.RowReader;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Takes encoded rows apart, where speed matters little. */
public final class RowParts {
    private RowParts() {}

    public static List<@Nullable Value> values(TableSchema table, byte[] row, int offset) {
        RowReader reader = new RowReader().begin(row, offset, table.columns().size());
        List<@Nullable Value> values = new ArrayList<>();
        table.columns().forEach(column -> values.add(reader.next(column.type())));
        return values;
    }

    public static byte[] encode(List<@Nullable Value> values) {
        RowWriter row = new RowWriter().begin(values.size());
        values.forEach(row::add);
        return row.toArray();
    }

    /** In the order of the key's columns. */
    public static List<Value> key(TableSchema table, byte[] row, int offset) {
        return keyIfWhole(table, row, offset).orElseThrow();
    }

    /** Empty if a part of it is null. */
    public static Optional<List<Value>> keyIfWhole(TableSchema table, byte[] row, int offset) {
        List<Integer> ids = table.keyColumnIds();
        Value[] key = new Value[ids.size()];
        RowReader reader = new RowReader().begin(row, offset, table.columns().size());
        for (int column = 0, found = 0; found < key.length; column++) {
            Value value = reader.next(table.columns().get(column).type());
            int part = ids.indexOf(table.columns().get(column).id());
            if (part >= 0) {
                if (value == null) {
                    return Optional.empty();
                }
                key[part] = value;
                found++;
            }
        }
        return Optional.of(List.of(key));
    }
}

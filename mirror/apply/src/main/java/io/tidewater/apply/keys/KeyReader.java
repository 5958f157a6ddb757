package io.tidewater.apply.keys;

import io.tidewater.apply.work.Workbench;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.Keys;
import io.tidewater.table.key.LongKeys;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.ColumnVector;
import java.util.List;
import java.util.function.Function;

/** Decodes keys. Many lookups fetch side by side, but those whose keys turn out to be long decode them in turn. */
record KeyReader(Workbench bench) {
    /** Gives what the function makes of a row group's keys. It may have the node's turn, so it must not wait. */
    <R> R read(TableSchema table, RowGroup group, ByteSource file, Function<Keys, R> use) {
        KeyEncoding encoding = KeyEncoding.of(table);
        if (encoding.isFixedWidth()) {
            return use.apply(group.readKeys(file, table));
        }
        List<Column> columns = table.keyColumns();
        ByteSource fetched = file.gathered(group.chunks(columns));
        long stored = columns.stream()
                .mapToLong(column -> group.decodedBytes(fetched, column))
                .sum();
        if (Workbench.isHeavyForKeys(stored)) {
            return bench.copyKeys(stored, () -> use.apply(encoding.keys(vectors(group, fetched, columns))));
        }
        // A dictionary holds a long value once, and each key that has it holds it again.
        List<ColumnVector> vectors = vectors(group, fetched, columns);
        return bench.copyKeys(LongKeys.stringBytes(vectors, 0, group.rows()), () -> use.apply(encoding.keys(vectors)));
    }

    KeyPage page(byte[] bytes) {
        return bench.copyKeys(bytes.length, () -> KeyPage.decode(bytes));
    }

    private static List<ColumnVector> vectors(RowGroup group, ByteSource fetched, List<Column> columns) {
        return columns.stream().map(column -> group.read(fetched, column)).toList();
    }
}

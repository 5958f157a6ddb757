package io.tidewater.postgres.audit;

import io.tidewater.scan.Batch;
import io.tidewater.table.row.RowReader;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import java.util.List;
import java.util.Optional;

/** The values of a row, or of some of its columns, in the mirror's form. */
record ComparedRow(List<Optional<Value>> values) {
    static ComparedRow decode(RowWriter encoded, List<Column> columns) {
        RowReader reader = new RowReader().begin(encoded.buffer(), 0, columns.size());
        return new ComparedRow(columns.stream()
                .map(column -> Optional.ofNullable(reader.next(column.type())))
                .toList());
    }

    static ComparedRow of(Batch batch, int index) {
        return new ComparedRow(batch.columns().stream()
                .map(column -> Optional.ofNullable(column.value(index)))
                .toList());
    }

    ComparedRow pick(List<Integer> indexes) {
        return new ComparedRow(indexes.stream().map(values::get).toList());
    }
}

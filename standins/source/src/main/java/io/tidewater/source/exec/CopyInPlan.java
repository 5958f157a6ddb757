package io.tidewater.source.exec;

import io.tidewater.pgsql.copy.CopyOptions;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Result;
import io.tidewater.source.sql.Command;
import io.tidewater.table.schema.PgTypes;
import io.tidewater.table.schema.Value;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** COPY FROM STDIN. */
final class CopyInPlan implements StatementPlan {
    private final TableCodec table;
    private final CopyOptions options;
    private final int[] positions;
    private final List<Field> copied;
    private final @Nullable Value[] defaults;

    CopyInPlan(Command.CopyFrom copy, TableCodec table, Binder binder) {
        this.table = table;
        options = copy.options();
        positions = binder.positions(copy.columns());
        copied = Arrays.stream(positions)
                .mapToObj(binder::column)
                .map(column -> new Field(column.name(), PgTypes.of(column.type())))
                .toList();
        defaults = table.defaults();
    }

    @Override
    public Result run(Execution run) {
        TableWriter writer = new TableWriter(table, run);
        return new Result.CopyIn(
                table.table().name(),
                copied,
                options,
                fields -> writer.insert(rowOf(fields, run)),
                writer::finishInserts);
    }

    private @Nullable Value[] rowOf(Values fields, Execution run) {
        @Nullable Value[] row = defaults.clone();
        for (int i = 0; i < positions.length; i++) {
            row[positions[i]] = run.read(fields, i, copied.get(i).type());
        }
        return row;
    }
}

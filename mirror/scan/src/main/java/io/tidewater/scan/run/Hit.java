package io.tidewater.scan.run;

import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The visible rows of one row group that pass a filter.
 *
 * @param selection no longer changes
 * @param passing the group, if a {@link Sweep} has read it and no cache holds it
 * @param copy the output columns of just its rows, if they are kept in the group's place. The selection then counts those.
 */
record Hit(
        Part part,
        int group,
        Selection selection,
        int count,
        @Nullable Group passing,
        @Nullable List<DecodedColumn> copy) {
    Group in(TableView view) {
        return passing != null ? passing : view.group(part, group);
    }

    long bytes() {
        return 96L
                + selection.size() / Byte.SIZE
                + (copy == null
                        ? 0
                        : copy.stream().mapToLong(DecodedColumn::retainedBytes).sum());
    }

    /** Other rows of the group. Many such may be held, since they do not keep its bytes alive. */
    Hit with(Selection rows) {
        return new Hit(part, group, rows, rows.count(), null, copy);
    }

    /** The same rows in a form that can be held, and read without fetching a passing group again. */
    Hit kept(List<Column> output) {
        Group source = passing;
        if (source == null) {
            return this;
        }
        int[] rows = selection.rows();
        List<DecodedColumn> columns = output.stream()
                .map(column -> DecodedColumn.unpacked(source.column(column).take(rows), ValueOrder.of(column.type())))
                .toList();
        source.finish();
        return new Hit(part, group, Selection.all(count), count, null, columns);
    }
}

package io.tidewater.scan.run;

import io.tidewater.scan.column.Selection;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import org.jspecify.annotations.Nullable;

/**
 * The visible rows of one row group that pass a filter.
 *
 * @param selection no longer changes
 * @param passing the group, if a {@link Sweep} has read it and no cache holds it
 */
record Hit(
        Part part,
        int group,
        Selection selection,
        int count,
        @Nullable Group passing) {
    Group in(TableView view) {
        return passing != null ? passing : view.group(part, group);
    }

    long bytes() {
        return 96 + selection.size() / Byte.SIZE;
    }

    /** Other rows of the group. Many such may be held, since they do not keep its bytes alive. */
    Hit with(Selection rows) {
        return new Hit(part, group, rows, rows.count(), null);
    }
}

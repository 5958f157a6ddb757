package io.tidewater.scan.run;

import io.tidewater.scan.split.Part;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import org.jspecify.annotations.Nullable;

/**
 * The visible rows of one row group that pass a filter: at least one, ascending.
 *
 * @param passing the group, if a {@link Sweep} has read it and no cache holds it
 */
record Hit(Part part, int group, int[] rows, @Nullable Group passing) {
    Hit(Part part, int group, int[] rows) {
        this(part, group, rows, null);
    }

    Group in(TableView view) {
        return passing != null ? passing : view.group(part, group);
    }

    long bytes() {
        return 64 + (long) Integer.BYTES * rows.length;
    }

    /** For holding many, which must not keep their groups' bytes alive. */
    Hit detached() {
        return new Hit(part, group, rows);
    }
}

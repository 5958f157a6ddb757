package io.tidewater.scan.run;

import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.Statistics;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The row groups of some slices that statistics cannot rule out.
 *
 * @param filter may grow stricter during a scan
 * @param order of the groups within each slice
 */
record GroupListing(
        TableView view,
        List<Split.Slice> slices,
        Supplier<Predicate> filter,
        @Nullable Comparator<Statistics> order) {
    Part part(int slice) {
        return slices.get(slice).part();
    }

    boolean mayMatch(int slice) {
        return filter.get().verdict(part(slice)) != Verdict.NONE;
    }

    /** May read the file's index. */
    List<Group> groups(int index) {
        return matching(index, view.groups(part(index), filter.get()));
    }

    /** @param all the groups of the slice's file, or at least those that may match */
    List<Group> matching(int index, List<Group> all) {
        Split.Slice slice = slices.get(index);
        Predicate predicate = filter.get();
        List<Group> groups = new ArrayList<>();
        for (Group group : all) {
            if (group.index() >= slice.firstGroup()
                    && group.index() < slice.endGroup()
                    && predicate.verdict(group) != Verdict.NONE) {
                groups.add(group);
            }
        }
        if (order != null) {
            groups.sort(order);
        }
        return groups;
    }
}

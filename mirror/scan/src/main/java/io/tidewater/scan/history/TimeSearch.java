package io.tidewater.scan.history;

import io.tidewater.scan.Cancellation;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Statistics;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.history.Histories;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.history.Milestone;
import io.tidewater.table.history.TableHistory;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.LongVector;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the last commit up to a time, and the first after it, among those that changed a table with a history. */
final class TimeSearch {
    private final long micros;
    private long last;
    private long next = Long.MAX_VALUE;

    /** It reads two columns of the row groups that hold times on both sides, and of no others. */
    TimeSearch(Versions versions, long micros, Cancellation cancellation) {
        this.micros = micros;
        Histories histories = versions.histories();
        histories.marks().stream()
                .filter(mark -> mark.timeMicros() <= micros)
                .forEach(mark -> note(mark.position().value(), mark.timeMicros()));
        for (TableHistory history : versions.ofPresentTables()) {
            history.milestones().forEach(this::note);
            history.debts().stream()
                    .flatMap(debt -> debt.enders().stream())
                    .filter(step -> step instanceof Truncation && history.owesOnlyPresentCopy())
                    .forEach(step ->
                            note(step.lastPosition().value(), step.lastCommit().timeMicros()));
            if (history.owesOnlyPresentCopy()) {
                TableParts parts = versions.parts(history);
                // A span that was cut back to a gap's edge has only a bound for its time.
                NavigableSet<Long> edges = history.gaps().stream()
                        .flatMap(gap ->
                                Stream.of(gap.first().position(), gap.end().position()))
                        .collect(Collectors.toCollection(TreeSet::new));
                TableView view = versions.caches().view(parts.table());
                new Pass(HistoryColumns.TO_POSITION, HistoryColumns.TO_TIME, edges).search(parts, view, cancellation);
                new Pass(HistoryColumns.FROM_POSITION, HistoryColumns.FROM_TIME, edges)
                        .search(parts, view, cancellation);
            }
        }
    }

    long last() {
        return last;
    }

    long next() {
        return next;
    }

    private void note(Milestone milestone) {
        if (milestone.latest() <= micros || milestone.earliest() > micros) {
            note(milestone.position(), milestone.latest());
        }
    }

    private void note(long position, long time) {
        if (time <= micros) {
            last = Math.max(last, position);
        } else {
            next = Math.min(next, position);
        }
    }

    private final class Pass {
        private final Column positions;
        private final Column times;
        private final Set<Long> edges;

        Pass(Column positions, Column times, Set<Long> edges) {
            this.positions = positions;
            this.times = times;
            this.edges = edges;
        }

        void search(TableParts parts, TableView view, Cancellation cancellation) {
            for (Part part : parts.matching(this::mustBeRead)) {
                if (mustBeRead(part)) {
                    List<Group> groups =
                            view.groups(part).stream().filter(this::mustBeRead).toList();
                    view.readAhead(groups, List.of(positions, times));
                    for (Group group : groups) {
                        cancellation.check();
                        if (mustBeRead(group)) {
                            read(group);
                        }
                    }
                }
            }
        }

        /** Notes what the bounds tell. Times rise with positions, so the least of each belong together, and so do the greatest. */
        private boolean mustBeRead(Statistics rows) {
            if (rows.stats(positions).min() instanceof Value.OfLong(long first)
                    && rows.stats(positions).max() instanceof Value.OfLong(long end)
                    && rows.stats(times).min() instanceof Value.OfLong(long earliest)
                    && rows.stats(times).max() instanceof Value.OfLong(long latest)) {
                if (latest <= micros && !edges.contains(end)) {
                    note(end, latest);
                } else if (earliest > micros && !edges.contains(first)) {
                    note(first, earliest);
                }
                return end > last && first < next;
            }
            return false;
        }

        private void read(Group group) {
            var at = (LongVector) group.column(positions).vector();
            var when = (LongVector) group.column(times).vector();
            for (int row = 0; row < at.size(); row++) {
                long position = at.get(row);
                if (position > last && position < next && !at.isNull(row) && !edges.contains(position)) {
                    note(position, when.get(row));
                }
            }
        }
    }
}

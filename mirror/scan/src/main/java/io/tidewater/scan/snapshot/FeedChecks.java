package io.tidewater.scan.snapshot;

import com.google.common.collect.Range;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.SplitPlanner;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Exactness;
import io.tidewater.table.state.Feed;
import io.tidewater.table.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Fails the reads of a feed that would show a gap in place of an entry, or a null in place of a value. */
public final class FeedChecks {
    private static final long OPEN = Long.MIN_VALUE;

    private FeedChecks() {}

    /** A read that says where it begins needs every entry from there on. One that does not gets what is kept. */
    static void requireNothingMissed(TableSchema table, Feed feed, SkippedPositions skipped, Filter filter) {
        long position = startsAfter(filter, ChangeColumns.POSITION);
        Commit missing = feed.past().lastMissing();
        long time = startsAfter(filter, ChangeColumns.COMMIT_TIME);
        // Formats before 4 do not say whether anything is missing, and so have no time for it. There, a reader who
        // begins at zero has read nothing, and gets what is kept.
        boolean asksForMissing =
                missing.timeMicros() == 0 ? position > 0 : hasStart(filter) && time < missing.timeMicros();
        if (asksForMissing && position < missing.position().value()) {
            throw new ReadException(
                    ReadException.Reason.MISSED,
                    "the feed of \"%s\" no longer has all entries that this read asks for: it is complete from position %d. Read the table again, and go on from that read's position"
                            .formatted(table.name(), feed.completeFrom().value()));
        }
        if (skipped.contains(position)) {
            throw new ReadException(
                    ReadException.Reason.MISSED,
                    "position %d is not in the history of \"%s\": it may have been lost in a restore. Read the table again, and go on from that read's position"
                            .formatted(position, table.name()));
        }
    }

    /** Whether a read with this filter says where it begins. */
    public static boolean hasStart(Filter filter) {
        return startsAfter(filter, ChangeColumns.POSITION) != OPEN
                || startsAfter(filter, ChangeColumns.COMMIT_TIME) != OPEN;
    }

    /** See {@link Snapshot#lostStarts}. */
    static List<Range<Long>> lostStarts(Feed feed, SkippedPositions skipped, int columnId) {
        Commit missing = feed.past().lastMissing();
        List<Range<Long>> lost = new ArrayList<>();
        if (columnId == ChangeColumns.COMMIT_TIME.id()) {
            return missing.timeMicros() > 0 ? List.of(Range.openClosed(0L, missing.timeMicros())) : lost;
        } else if (missing.position().value() > 0) {
            lost.add(Range.openClosed(
                    missing.timeMicros() == 0 ? 1L : -1L, missing.position().value()));
        }
        skipped.skips().forEach(skip -> lost.add(Range.openClosed(skip.after() + 1, skip.through() + 1)));
        return lost;
    }

    /** The greatest value below all that pass, or {@link #OPEN}. */
    private static long startsAfter(Filter filter, Column column) {
        return switch (filter) {
            case Filter.And(List<Filter> terms) ->
                terms.stream()
                        .mapToLong(term -> startsAfter(term, column))
                        .max()
                        .orElse(OPEN);
            case Filter.Or(List<Filter> terms) ->
                terms.stream()
                        .mapToLong(term -> startsAfter(term, column))
                        .min()
                        .orElse(Long.MAX_VALUE);
            case Filter.Range(int id, Filter.Bound lower, var _)
            when id == column.id() && lower != null ->
                lower.inclusive() ? before(lower.value()) : ((Value.OfLong) lower.value()).number();
            case Filter.In(int id, List<Value> values)
            when id == column.id() ->
                values.stream().mapToLong(FeedChecks::before).min().orElse(Long.MAX_VALUE);
            case Filter.OnColumn _ -> OPEN;
        };
    }

    private static long before(Value value) {
        return Math.max(((Value.OfLong) value).number(), OPEN + 1) - 1;
    }

    /** Reads the request's columns in the files from before a change of type or a new copy. */
    static void requireExact(
            TableParts parts, Feed feed, ScanRequest request, TableView view, Cancellation cancellation) {
        TableSchema table = parts.table().schema();
        List<Column> used = table.columns().stream()
                .filter(column -> request.uses(column.id()))
                .filter(column -> !feed.past().inherited().isEmpty()
                        || (column.id() >= Column.ID_STEP && !column.equals(TableSchema.ROW_ID)))
                .toList();
        if (used.isEmpty()) {
            return;
        }
        Predicate filter = SplitPlanner.filterOf(parts.table(), request);
        Predicate sure = leavingOut(filter, table.columns());
        for (Part part : parts.matching(rows -> sure.verdict(rows) != Verdict.NONE)) {
            if (part instanceof Part.Feed(Segment segment, var _, var descent)) {
                var exactness = new Exactness(table, descent, segment.file());
                List<Column> doubted =
                        used.stream().filter(exactness::isInDoubt).toList();
                Predicate others = leavingOut(filter, doubted);
                if (!doubted.isEmpty() && others.verdict(part) != Verdict.NONE) {
                    for (Group group : view.groups(part)) {
                        cancellation.check();
                        requireExact(exactness, group, others, doubted);
                    }
                }
            }
        }
    }

    private static void requireExact(Exactness exactness, Group group, Predicate filter, List<Column> doubted) {
        if (filter.verdict(group) == Verdict.NONE) {
            return;
        }
        Selection selection = Selection.all(group.rows());
        filter.retain(group, selection);
        int[] rows = selection.rows();
        group.readAhead(doubted);
        for (Column column : doubted) {
            for (Exactness.Flaw flaw : exactness.flaws(column, group::stored)) {
                Arrays.stream(rows).filter(flaw.rows()).findFirst().ifPresent(row -> {
                    var position =
                            (LongVector) group.column(ChangeColumns.POSITION).vector();
                    throw new ReadException(
                            ReadException.Reason.INEXACT,
                            "an entry at position %d of the feed of \"%s\" %s. Leave that out, or read the table again and go on from that read's position"
                                    .formatted(
                                            position.get(row), exactness.table().name(), flaw.reason()));
                });
            }
        }
    }

    /** Passes at least the rows that the filter would pass if these columns had their true values. */
    private static Predicate leavingOut(Predicate filter, List<Column> columns) {
        return switch (filter) {
            case Predicate.All(List<Predicate> terms) ->
                Predicate.All.of(terms.stream().map(term -> leavingOut(term, columns)));
            case Predicate.Any(List<Predicate> terms) ->
                new Predicate.Any(
                        terms.stream().map(term -> leavingOut(term, columns)).toList());
            case Predicate.OnColumn term -> columns.contains(term.column()) ? new Predicate.All(List.of()) : term;
        };
    }
}

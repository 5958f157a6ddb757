package io.tidewater.scan.snapshot;

import com.google.common.collect.BoundType;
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
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ClockFall;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.DroppedFields;
import io.tidewater.table.schema.FormerColumn;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.TimeBreak;
import io.tidewater.table.schema.Value;
import io.tidewater.table.shard.Shards;
import io.tidewater.table.state.Exactness;
import io.tidewater.table.state.Feed;
import io.tidewater.table.state.FeedGaps;
import io.tidewater.table.vector.LongVector;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Fails the reads of a feed that would show a gap in place of an entry, or a null in place of a value. */
public final class FeedChecks {
    private static final long OPEN = Long.MIN_VALUE;

    private FeedChecks() {}

    /** A read that says where it begins needs every entry that its filter may pass. One that does not gets what is kept. */
    static void requireNothingMissed(TableSchema table, Feed feed, Attributes database, Filter filter) {
        if (!hasStart(filter)) {
            return;
        }
        long position = startsAfter(filter, ChangeColumns.POSITION);
        long time = startsAfter(filter, ChangeColumns.COMMIT_TIME);
        List<ClockFall> falls = ClockFall.amongCommits(database);
        for (FeedGaps.Gap gap : feed.past().gaps().all()) {
            Range<Long> times = gap.isPresumed() ? Range.all() : gap.times(falls);
            if ((position > 0 || !gap.isPresumed())
                    && mayPass(
                            filter,
                            Map.of(
                                    ChangeColumns.POSITION.id(),
                                    gap.positions(),
                                    ChangeColumns.COMMIT_TIME.id(),
                                    times))) {
                throw new ReadException(
                        ReadException.Reason.MISSED,
                        "the feed of \"%s\" no longer has all entries that this read asks for: some are missing after position %d, and it is complete from position %d. Read the table again, and go on from that read's position"
                                .formatted(
                                        table.name(),
                                        gap.after().position().value(),
                                        feed.completeFrom().value()));
            }
        }
        for (TimeBreak broken : TimeBreak.all(database)) {
            if (position < broken.position().value() - 1 && broken.times().contains(time)) {
                throw new ReadException(
                        ReadException.Reason.MISSED,
                        "%s, across the time at which this read of the feed of \"%s\" begins. Go by _position, or add _position >= %d"
                                .formatted(
                                        broken.cause(),
                                        table.name(),
                                        broken.position().value()));
            }
        }
        if (SkippedPositions.of(database).contains(position)) {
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

    /** See {@link Snapshot#feedHasBreaks}. */
    static boolean hasBreaks(Feed feed, Attributes database) {
        return !feed.past().gaps().all().isEmpty()
                || !SkippedPositions.of(database).skips().isEmpty()
                || !TimeBreak.all(database).isEmpty();
    }

    /** @param values by column id, those that a row may have. Its other columns may have any. */
    private static boolean mayPass(Filter filter, Map<Integer, Range<Long>> values) {
        return switch (filter) {
            case Filter.And(List<Filter> terms) -> terms.stream().allMatch(term -> mayPass(term, values));
            case Filter.Or(List<Filter> terms) -> terms.stream().anyMatch(term -> mayPass(term, values));
            case Filter.OnColumn term -> {
                Range<Long> range = values.get(term.columnId());
                yield range == null || mayPass(term, range);
            }
        };
    }

    private static boolean mayPass(Filter.OnColumn term, Range<Long> range) {
        return switch (term) {
            case Filter.Range(var _, Filter.Bound lower, Filter.Bound upper) ->
                (lower == null || meet(range, Range.downTo(number(lower.value()), typeOf(lower))))
                        && (upper == null || meet(range, Range.upTo(number(upper.value()), typeOf(upper))));
            case Filter.In(var _, List<Value> listed) ->
                listed.stream().map(FeedChecks::number).anyMatch(range);
            case Filter.OnColumn _ -> true;
        };
    }

    private static boolean meet(Range<Long> one, Range<Long> other) {
        return one.isConnected(other) && !one.intersection(other).isEmpty();
    }

    private static BoundType typeOf(Filter.Bound bound) {
        return bound.inclusive() ? BoundType.CLOSED : BoundType.OPEN;
    }

    private static long number(Value value) {
        return ((Value.OfLong) value).number();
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
                lower.inclusive() ? before(lower.value()) : number(lower.value());
            case Filter.In(int id, List<Value> values)
            when id == column.id() ->
                values.stream().mapToLong(FeedChecks::before).min().orElse(Long.MAX_VALUE);
            case Filter.OnColumn _ -> OPEN;
        };
    }

    private static long before(Value value) {
        return Math.max(number(value), OPEN + 1) - 1;
    }

    /** Reads the request's columns in the files from before a change of type or a new copy. */
    static void requireExact(
            TableParts parts, Feed feed, ScanRequest request, TableView view, Cancellation cancellation) {
        TableSchema table = parts.table().schema();
        requireOfOneSlot(table, request);
        List<Column> used = table.columns().stream()
                .filter(column -> request.uses(column.id()))
                .filter(column -> !feed.past().inherited().isEmpty()
                        || DroppedFields.before(column, FormerColumn::of) > DroppedFields.NEVER
                        || (column.id() >= Column.ID_STEP && !column.equals(TableSchema.ROW_ID)))
                .toList();
        if (used.isEmpty()) {
            return;
        }
        Predicate filter = SplitPlanner.filterOf(parts.table(), request);
        Predicate sure = leavingOut(filter, table.columns());
        for (Part part : parts.matching(rows -> sure.verdict(rows) != Verdict.NONE)) {
            if (part instanceof Part.Feed(Segment segment, var _, var descent)) {
                var exactness =
                        new Exactness(table, descent, segment, feed.past().upgradedAfter());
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

    /** @param request bounded by the feed's oldest position */
    private static void requireOfOneSlot(TableSchema table, ScanRequest request) {
        for (Column column : table.isSharded() ? table.columns() : List.<Column>of()) {
            long since = Shards.feedSince(column);
            if (since > 0
                    && request.uses(column.id())
                    && startsAfter(request.filter(), ChangeColumns.POSITION) < since - 1) {
                throw new ReadException(
                        ReadException.Reason.INEXACT,
                        "before position %d, the feed of \"%s\" lacks a shard's values of column \"%s\". Leave that out, or read the table again and go on from that read's position"
                                .formatted(since, table.name(), column.name()));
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
